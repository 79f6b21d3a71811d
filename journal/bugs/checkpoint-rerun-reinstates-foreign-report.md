# A finished job without results got another job's report

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Run again with another job's `--report` path, it left that job's report there, which verified.
- **Cause:** An empty report was replaced by `REPORT.previous`, whoever had written that.
- **Fix:** That step is removed. The job's own earlier lines are carried anyway.
- **Test:** `tests/cluster/checkpoint/test_resumed_reports.py::test_finished_job_does_not_get_the_report_of_another_job`.
- **Cost:** None.
