# After a leader change, a result's older file type gets its name

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** A directory replaced a committed result before the next marker, and the leader died during that marker's
  commit. The restart resumes from that marker, but publishes the old file, and sets the directory aside.
- **Cause:** A leader that adopts a cut gives it the `first_pass` of the commit before, to retain all precopies that it
  may need. `PrecopyRecovery::precedes_commit` takes the same number for the time of the cut.
- **Fix:** None has been tried. The adopted cut would need its own pass number too.
- **Test:** `RestartPublishesTheFileTypeOfAnAdoptedCut` in `tests/staging/committed_results_test.cc`, expected to fail.
- **Cost:** None.
