# `..` in `ARCHIVE_DIR` prevented a restart, or made its report fail

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With `missing/../results` every restart exited with 122. With `../results` a rewritten result had two
  lines.
- **Cause:** The journal rejected the component, and the restart and the job spelled the directory differently.
- **Fix:** `..` is resolved once, when the transfers are normalized.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_restarts.py::test_killed_job_resumes_with_unusual_paths`; seen to fail
  without the fix.
- **Cost:** Reports have the resolved path.
