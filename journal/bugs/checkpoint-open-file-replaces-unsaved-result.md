# A commit lacks a result that an open file replaces after the marker

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The file was renamed over the result before that had a precopy. Neither the job nor the restart named the
  result.
- **Cause:** A rename waited for the precopy of its source only, as if the source were always a later version of the
  entry that it replaces.
- **Fix:** If the source has unsynced writes or a dead writer, the rename also waits as a removal of the replaced entry
  does.
- **Test:** `CommitHasAResultThatAnOpenFileReplaces` in `tests/unit/staging/committed_results_test.cc`.
- **Cost:** With a declared marker and a `--stage-out`, a rename can need one more lookup, and a poll of an open
  source's writers.
