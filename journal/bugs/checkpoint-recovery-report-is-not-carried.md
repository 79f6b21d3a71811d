# A resumed job's report omits what `mayfly recover --report` has published

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The final report verifies without the killed attempt's results.
- **Cause:** A restart looks for earlier lines only beside its own report.
- **Fix:** The recovery writes a copy there too.
- **Test:** `tests/cluster/checkpoint/test_resumed_reports.py::test_report_has_the_files_of_a_recovery_with_another_report`.
- **Cost:** None.
