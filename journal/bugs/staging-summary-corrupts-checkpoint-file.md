# The job's summary was appended to a checkpoint file with the same path

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The job exited with 0, and its restart failed.
- **Cause:** Commits ignored [the reserved paths](staging-report-replaces-result.md).
- **Fix:** A directory with such a file is not committed. The job fails, and saves it as partial.
- **Test:**
  `tests/cluster/staging/test_staging_paths.py::test_checkpoint_file_with_the_path_of_the_summary_is_not_committed`; it
  fails without the fix.
- **Cost:** none.
