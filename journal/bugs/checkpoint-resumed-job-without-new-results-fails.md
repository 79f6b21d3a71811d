# A resumed job that has no task left exits with 123

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The job never names its results directory, so the final stage-out finds no `STORE_PATH`. Every later attempt
  fails too, although the archive has all results.
- **Cause:** Stage-outs walk the store below the layer that restores earlier results.
- **Fix:** After COMMAND, the drain looks the path up through that layer. A directory that the job has removed stays missing.
- **Test:** `tests/cluster/checkpoint/test_result_layouts.py::test_resumed_job_need_not_name_its_results`; seen to fail
  without the fix.
- **Cost:** None.
- **Failed attempts:** None.
