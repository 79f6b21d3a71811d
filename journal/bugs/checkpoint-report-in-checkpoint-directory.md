# A `--report` in the checkpoint's `ARCHIVE_DIR` prevented every restart

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Exit code 122, because the report "has changed".
- **Cause:** The placeholder report was restored, and listed in the manifest.
- **Fix:** Restores leave the job's reports out; see
  [staging-in-place-report-never-verifies.md](staging-in-place-report-never-verifies.md).
- **Test:** `tests/cluster/checkpoint/test_checkpoint_restarts.py::test_killed_job_resumes_with_unusual_paths`; this case was
  not run in its final form without the fix.
- **Cost:** None.
