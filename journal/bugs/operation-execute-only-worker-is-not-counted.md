# The silence timeout ended a job whose workers ran an execute-only program

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The batch host lost power while the workers computed without using the store. Their executable had
  mode 711 and another owner. After `--silence-timeout`, the daemons cancelled the job, although workers ran.
- **Cause:** Such a process is not dumpable, so its user cannot read `/proc/PID/environ` or `/proc/PID/exe`. In
  `src/daemon/processes.cc`, `find_applications` dropped a process with an unreadable environment, and
  `may_belong_to_job` took an unreadable executable link for a zombie.
- **Fix:** A process of the user whose executable link gives `EACCES` counts as a worker if it is younger than the
  supervisor, unless it is a zombie or has the name of one of Mayfly's. `has_job_left_host`, which lets a terminated
  and cut-off supervisor remove its mount, had the same mistake.
- **Test:** `tests/cluster/lifecycle/test_job_batch_host.py::test_execute_only_worker_outlasts_a_silence_longer_than_the_timeout`.
  It failed without the fix.
- **Cost:** A later `ssh-agent` or `sshd` of the user counts too, as a later shell already did.
