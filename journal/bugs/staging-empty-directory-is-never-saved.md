# Results in a directory that has stayed empty are never precopied

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Without any fault, the drain retries with `ENOENT` for ever, no checkpoint is committed, and a kill loses
  those results.
- **Cause:** A busy primary leaves a directory's walk to another node. After four such passes it removed the empty
  hidden directory, and the other node still assumed that it existed.
- **Fix:** A primary also asks the other nodes first. The pass after a failed one creates the hidden directories again.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `ResultsInDirectoriesThatHaveStayedEmptyAreSaved` and
  `HiddenDirectoryThatHasBeenRemovedIsCreatedAgain`.
- **Cost:** After a failed pass, one `mkdir` and `fsync` for each hidden directory.
