# A resumed job's report omits an attempt that had no `--report`, or whose report was deleted

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** The report verifies without that attempt's results. So it does if an unrelated job has used the same
  report path in between.
- **Cause:** The lines were carried from report to report, not kept with the checkpoint.
- **Fix:** Each final stage-out and recovery adds its lines to `.mayfly-checkpoint/results.jsonl`, which a restart reads. If that cannot be written, it says so.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_limits.py::test_report_has_an_attempt_without_a_report`;
  `tests/cluster/checkpoint/test_resumed_reports.py::test_report_has_an_attempt_whose_reports_were_deleted`.
- **Cost:** One more file of the report's size.
- **Failed attempts:** Always preferring the list let an outdated one override a newer report, and a kill left its
  temporary file. An independent tester (a model) found the first, and a test under load the second.
