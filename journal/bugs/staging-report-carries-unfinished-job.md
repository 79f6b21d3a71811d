# A resumed job's report carries the lines of a failed job with another checkpoint

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** Between two attempts, a job with another checkpoint and the same `--report` failed. The second attempt's
  report lists that job's result beside its own.
- **Cause:** `REPORT.carried` does not identify its checkpoint, and `update_carried_lines` compares labels only if that
  file is missing.
- **Fix:** None has been tried. The carried lines come from several attempts, so one label cannot select them.
- **Test:** `test_report_omits_a_failed_job_with_another_checkpoint` in `tests/cluster/test_staging_known_bugs.py`,
  expected to fail.
- **Cost:** None.
