# A failed final commit loses the deleted results of the commit before it

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** COMMAND removed a committed result and exited with 0, but a killed worker's overwrite prevented the final
  commit. The restart resumed from the earlier commit without that result, and without a message.
- **Cause:** `keeps_precopies_for_restart` took COMMAND's success for that of the final commit.
- **Fix:** The final stage-out also leaves the remaining precopies if a checkpoint's last state is not committed.
- **Test:** `FailedFinalCommitLeavesTheDeletedResultsOfTheLastOne` in `tests/unit/staging/committed_results_test.cc`.
- **Cost:** Such a job leaves hidden files until its restart or `mayfly recover`.
