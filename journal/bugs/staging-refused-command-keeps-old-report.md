# A staging command that failed early left the previous night's report

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Without a store, or with a missing file list, `verify` then succeeded (3 of 3 runs).
- **Cause:** The report was set aside only after those steps.
- **Fix:** The command sets it aside first.
- **Test:**
  `tests/cluster/staging/test_job_reports.py::test_stage_out_command_without_a_store_sets_the_earlier_report_aside`; it
  fails without the fix.
- **Cost:** none.
