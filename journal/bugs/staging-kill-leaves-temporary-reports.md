# A kill left the temporary files of a report and a checksum list for good

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `.mayfly-report-*.tmp` and `.mayfly-checksums-*.tmp` beside the report.
- **Cause:** Only their writer removed them.
- **Fix:** Their names end with a hash of the report's name, and their writer locks them. The next command with that
  report removes those that it can lock.
- **Test:** `ReportLeftoverTest` in `tests/unit/staging/report_test.cc`.
- **Cost:** The report's directory is listed at the start. Without locks the files stay. Where locks are local to a
  node, a job that starts while another host writes a report with the same path can make that write fail with an error.
