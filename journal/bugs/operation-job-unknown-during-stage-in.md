# The daemons did not know of `mayfly run` during a blocking stage-in

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A supervisor that got `SIGTERM` then left, and the job lost that node's results with exit code
  0. If the batch host died, the Slurm job ran until its time limit. Every run.
- **Cause:** `run` registered its plan only after the stage-in.
- **Fix:** It registers a plan without transfers directly after bring-up.
- **Test:**
  `tests/cluster/lifecycle/test_lifecycle_launcher_loss.py::test_job_keeps_a_node_that_is_signalled_during_the_stage_in`;
  seen to fail without the fix. So was `test_job_is_requeued_if_the_batch_host_dies_during_the_stage_in`.
- **Cost:** None known; not measured.
