# An archive that uncommitted copies had filled failed every recovery

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `recover` and the restart failed with `ENOSPC` (2 of 2 runs).
- **Cause:** The fence directory was created before the copies were removed.
- **Fix:** In a full archive, the dead writer's fence is renamed instead, and the lock file is written afterwards.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `RestartFreesAnArchiveThatUncommittedFilesFill`; not run
  without the fix.
- **Cost:** None.
