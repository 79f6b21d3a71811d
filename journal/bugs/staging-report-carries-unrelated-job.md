# A resumed job's report carried the lines of an unrelated job

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Between two attempts, a job without a checkpoint used the same `--report`. Its files appeared in the
  report of the second attempt.
- **Cause:** Whatever report had the path in the manifest counted as the previous attempt's.
- **Fix:** The label of a job ends with 16 bits of the manifest's owner, and a finished report with another label is
  not carried. The checkpoint's result list has the attempt's own lines.
- **Test:** `test_report_of_an_unrelated_job_is_not_carried` in `tests/cluster/checkpoint/test_resumed_reports.py`.
- **Cost:** None. The tester had not recorded the commands; this sequence comes from reading the source. Two jobs with
  different checkpoints and one `--report` [still share `REPORT.carried`](staging-report-carries-unfinished-job.md).
