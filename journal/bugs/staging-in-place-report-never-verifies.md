# A job that staged one directory in and out, with its report in there, never verified

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Exit code 0, and a failing `verify` (4 of 4 runs).
- **Cause:** The unfinished report was staged in, staged out as an `ok` file, and then replaced.
- **Fix:** A stage-in leaves out the files that its own command writes as reports.
- **Test:**
  `tests/cluster/staging/test_staging_paths.py::test_job_that_works_in_place_verifies_with_its_report_in_the_directory`; it
  fails without the fix.
- **Cost:** none.
