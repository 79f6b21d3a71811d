# A removed read-only result directory fails every restart and recovery

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After a kill, each restart exited with 122 and each `mayfly recover` with 1 (2 of 2 runs).
- **Cause:** The recovery gave its final mode to each read-only directory of the journals, also to one that was gone.
- **Fix:** It skips those that no longer exist.
- **Test:** `RemovedReadOnlyDirectoriesDoNotBlockTheRestart` in `tests/unit/staging/committed_results_test.cc`; it fails
  without the fix.
- **Cost:** None.
