# A Slurm job stays active if its batch host dies once the teardown has begun

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** In 1 of 76 test nights. The results were complete.
- **Cause:** With `--no-kill`, Slurm keeps such a job (the branch for `kill_on_node_fail == 0` in its
  `src/slurmctld/job_mgr.c` spares it also when the batch host fails), and no daemon is left to cancel it.
- **Fix:** None. It needs a process that outlives the teardown, which must leave none.
- **Test:** `tests/cluster/lifecycle/test_job_batch_host.py::test_job_ends_if_the_batch_host_dies_after_the_teardown`.
  It is expected to fail.
- **Cost:** None.
