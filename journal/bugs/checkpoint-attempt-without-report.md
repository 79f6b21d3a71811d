# A resumed job's report omits an attempt that had no `--report`, or whose report was deleted

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** The report verifies without that attempt's results. So it does if an unrelated job has used the same
  report path in between.
- **Cause:** The lines are carried from report to report, not kept with the checkpoint.
- **Fix:** None.
- **Test:** `tests/cluster/test_checkpoint_limits.py::test_report_has_an_attempt_without_a_report`, expected to
  fail.
- **Cost:** None.
