# The final report omitted an attempt that had neither a commit nor a report

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A job ended before its first commit, without `--report` or with one that was deleted since. Its results
  were published, and the next attempt's report verified without them.
- **Cause:** Only `REPORT.carried` told a failed job without a commit from a finished one. Without it, the result list
  was removed.
- **Fix:** A successful job that leaves nothing to restore removes the list itself. A list that remains is carried,
  except for deleted files: the job starts afresh.
- **Test:** `tests/cluster/checkpoint/test_resumed_reports.py::test_job_without_a_report_or_a_commit_is_carried_only_if_it_failed`.
- **Cost:** A successful job reads its manifest once more.
