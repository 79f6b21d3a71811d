# After a leader change, a result's older file type gets its name

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** A directory replaced a committed result before the next marker, and the leader died during that marker's
  commit. The restart resumes from that marker, but publishes the old file, and sets the directory aside.
- **Cause:** A leader that adopted a cut gave it the `first_pass` of the commit before, to retain all precopies that it
  may need. `PrecopyRecovery::precedes_commit` takes the same number for the time of the cut.
- **Fix:** Before the program may remove a cut's results, the leader sends the first pass that saved them to the holders
  of the plan. A successor commits the cut with that pass, or saves the results itself if it has none.
- **Test:** `RestartPublishesTheFileTypeOfAnAdoptedCut` in `tests/unit/staging/committed_results_test.cc`; its first case
  fails without the fix.
- **Cost:** With a declared marker, one call to each holder of the plan for each commit.
