# A hung file system of the logs stopped a daemon, or with one crash the whole store

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With a frozen `--log-dir`, one crash made the store unavailable, and `up` ignored `--deadline`
  and `SIGTERM`, in every run.
- **Cause:** Every voter logged the eviction synchronously on its executor. `up` waited without a deadline for
  a monitor that was opening its log.
- **Fix:** A thread with its own descriptor table writes the log, from a backlog of 256 KiB. `up` and `run`
  give up 5 s after the deadline or a signal.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_limits.py::test_failover_does_not_wait_for_a_hung_log`; seen to fail
  without the fix. So was `test_bring_up_with_a_hung_log_fails_and_later_cleans_up`.
- **Cost:** One stall of 0.2 s when the log begins to hang. Lines beyond the backlog are dropped and counted.
