# A report omitted an attempt of version 0.1.0 that had failed before its first commit

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The next attempt's report verified without its results.
- **Cause:** That manifest has no report path, and only a job that restored something looked at its own.
- **Fix:** A job that restores nothing looks for carried lines there too.
- **Test:**
  `tests/cluster/checkpoint/test_resumed_reports.py::test_report_has_a_finished_job_that_has_recorded_no_report_path[False]`;
  seen to fail without the fix.
- **Cost:** None.
