# One job's teardown on a login host exposed the local disk to another job with the same `--mount`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The other COMMAND's result stayed on that disk, with exit code 0.
- **Cause:** With the [fix for such hosts](operation-root-is-local-directory.md), the first teardown restored
  the directory.
- **Fix:** Each monitor holds a lock for the path, and a cleanup skips locked paths.
- **Test:**
  `tests/cluster/lifecycle/test_slurm_nodes.py::test_root_directory_keeps_failing_after_another_job_of_the_login_host`;
  seen to fail without the fix.
- **Cost:** If the job that created the directory ends first, the empty directory stays.
