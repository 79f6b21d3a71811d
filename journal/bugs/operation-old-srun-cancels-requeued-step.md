# An `srun` of COMMAND on a batch host that resumes can cancel the workers of the requeued job

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** This was seen for the daemons' step, which [no longer has an
  `srun`](operation-reboot-makes-srun-kill-all-daemons.md). One try did not show it for the workers' step.
- **Cause:** A requeued job reuses its step ids: `batch_requeue_fini` in Slurm's `src/slurmctld/job_mgr.c`
  resets `next_step_id` to 0. Jobs without Mayfly are affected too.
- **Fix:** None: that `srun` is the user's, and resumes together with `mayfly run`.
- **Test:**
  `tests/cluster/lifecycle/test_job_batch_host.py::test_returning_batch_host_does_not_cancel_the_steps_of_the_requeued_job[pause_node]`.
  It is expected to fail.
- **Cost:** None.
