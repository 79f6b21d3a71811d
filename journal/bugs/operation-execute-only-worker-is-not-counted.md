# The silence timeout ends a job whose workers run an execute-only program

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** The batch host lost power while the workers computed without using the store. Their executable had
  mode 711 and another owner. After `--silence-timeout`, the daemons cancelled the job, although workers ran.
- **Cause:** Such a process is not dumpable, so its user cannot read `/proc/PID/environ` or `/proc/PID/exe`. In
  `src/daemon/processes.cc`, `find_applications` drops a process with an unreadable environment, and
  `may_belong_to_job` takes an unreadable executable link for a zombie.
- **Fix:** None was attempted, for lack of time. Both functions should count a process if the read fails with `EACCES`.
- **Test:** `tests/cluster/test_job_batch_host.py::test_execute_only_worker_outlasts_a_silence_longer_than_the_timeout`.
  It is expected to fail.
- **Cost:** None.
