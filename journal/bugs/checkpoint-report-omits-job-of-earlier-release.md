# A report omits the results of a finished job of version 0.1.0

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The next job with the same command line verifies without them.
- **Cause:** That manifest has no report path, and a success removes `REPORT.carried`.
- **Fix:** If the checkpoint has recorded neither, the job's own earlier report is carried.
- **Test:** `tests/cluster/checkpoint/test_resumed_reports.py::test_report_has_a_finished_job_that_has_recorded_no_report_path`.
- **Cost:** None.
