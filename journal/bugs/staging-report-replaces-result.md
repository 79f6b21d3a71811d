# The report or the checksum list replaced a result with the same path

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The result was lost, with exit code 0 (2 of 2 runs).
- **Cause:** Nothing compared the paths.
- **Fix:** The paths of the report, the checksum list and the summaries are reserved. A result with such a path
  fails, and `mayfly run` saves it in a partial directory.
- **Test:** `tests/cluster/staging/test_staging_paths.py::test_results_with_the_paths_of_reports_are_saved_elsewhere`; it
  fails without the fix.
- **Cost:** none.
