# With a controlling terminal, `SIGTERM` to `mayfly run` did not reach COMMAND's workers

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** They wrote no checkpoint, outlived the store and wrote to the local disk, in every run.
- **Cause:** COMMAND then has no process group of its own, so only its first process was signalled.
- **Fix:** `run` signals and awaits the members of its group that descend from COMMAND, and orphans with
  COMMAND's variables.
- **Test:** `tests/cluster/lifecycle/test_job_terminal.py::test_sigterm_reaches_the_workers_of_a_job_with_a_terminal`;
  seen to fail without the fix.
- **Cost:** None known; not measured.
