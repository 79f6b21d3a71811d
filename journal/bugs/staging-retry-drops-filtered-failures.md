# `--retry` with a filter dropped the failed lines of what it skipped

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The report then verified although a file was never copied (3 of 3 runs).
- **Cause:** Lines were dropped when they were selected, and an excluded path gets no new one.
- **Fix:** Excluded files keep their lines. A failed directory records a digest of its filter, and a retry with
  another filter is refused.
- **Test:** `tests/cluster/staging/test_staging_options.py::test_retry_keeps_the_failed_lines_that_its_filter_excludes` and
  `test_retry_of_a_directory_needs_the_same_filter`; both fail without the fix.
- **Cost:** the report field `filter`.
- **Failed attempts:** the first fix still retried the files below an excluded directory.
