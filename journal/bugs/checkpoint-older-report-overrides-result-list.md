# The report of an older attempt overrode the newer result list

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Attempts 1 and 3 used one `--report` path, and attempt 2 another, which was then deleted. The last report
  had the checksum of attempt 1 for a result that attempt 2 had rewritten, so `mayfly verify` failed.
- **Cause:** `update_carried_lines` gave reports precedence over the result list whenever the previous attempt had a
  report path, even if it had fallen back to older reports.
- **Fix:** Only reports that exist at the path of the previous attempt precede the list.
- **Test:** `test_older_report_does_not_replace_a_deleted_one` in `tests/cluster/checkpoint/test_resumed_reports.py`.
- **Cost:** None.
