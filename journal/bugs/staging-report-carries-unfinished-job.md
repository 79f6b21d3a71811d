# A resumed job's report carries the lines of a failed job with another checkpoint

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** Between two attempts, a job with another checkpoint and the same `--report` failed. The second attempt's
  report lists that job's result beside its own.
- **Cause:** `REPORT.carried` does not identify its checkpoint, and `update_carried_lines` compares labels only if that
  file is missing.
- **Fix:** `REPORT.carried-index` names the attempt that wrote it and the one before. If the manifest's owner is
  neither, the restart takes only the checkpoint's result list and the reports with that owner's label. An index of an
  earlier release names none, and counts as the job's own.
- **Test:** `test_report_omits_a_failed_job_with_another_checkpoint` in `tests/cluster/checkpoint/test_resumed_reports.py`; seen
  to fail without the fix.
- **Cost:** Two more lines in the index.
