# With clocks 130 s apart and node-local locks, `recover` took over a running job

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The job's later results were never saved (2 of 2 runs).
- **Cause:** A heartbeat that looked older than 2 minutes was not observed.
- **Fix:** Every heartbeat is observed, and only a change counts. The directories of one recovery share the wait.
- **Test:** `tests/unit/staging/job_lock_test.cc`, `RunningJobIsNotRecoveredByAHostWhoseClockIsAhead`; seen to fail
  without the fix.
- **Cost:** Each recovery after a kill takes 3 s longer, or 20 s in an archive without locks, also long after the
  kill.
