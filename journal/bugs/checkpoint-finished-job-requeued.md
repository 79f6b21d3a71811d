# The daemons requeued a finished job whose batch host died during the final stage-out

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The second attempt replaced the report, which then lacked the results.
- **Cause:** Any job with `--checkpoint` counted as resumable.
- **Fix:** A job whose COMMAND has succeeded is cancelled instead.
- **Test:**
  `tests/cluster/lifecycle/test_job_batch_host.py::test_finished_job_is_not_requeued_if_the_batch_host_dies_in_the_stage_out`;
  seen to fail without the fix.
- **Cost:** What the batch script does after `mayfly run` does not run.
