# A resumed job's report omitted earlier attempts, and verified

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After attempts that exited with 0, or failed before their first commit, the report had 1 or 2 of 3
  results. With another `--report` path it had only the last attempt.
- **Cause:** The carried lines were tied to the report's path, ended with exit code 0, and were reset if nothing was
  restored.
- **Fix:** The manifest names the last report. A job that restores files, or follows a failure without a commit,
  carries that report's lines.
- **Test:** `tests/cluster/checkpoint/test_resumed_reports.py::test_report_has_the_latest_line_of_every_attempt`,
  `test_report_has_an_attempt_that_failed_before_its_first_commit` and
  `test_report_has_the_attempts_with_other_report_paths`; seen to fail without the fix.
- **Cost:** A job that continues a finished one also verifies its results, so moving those away fails `verify`. An
  attempt without a report, or whose report was deleted, is still not covered.
