# A second restart forgets a committed result that a recovery has set aside for its case

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** The results `Dark` and `dark` preceded a marker, the archive ignored case, and the job was killed. The
  first restart exited with 122. The second exited with 0, and its report verified without one of the two results.
- **Cause:** `check_case_collision` in `precopy_recovery.cc` moves the precopy before it fails, so a repetition finds
  nothing to fail for, and the kept file gets no line in the report.
- **Fix:** None. It was found too late in the round, and no fix has been tried.
- **Test:** `test_second_restart_reports_a_result_that_was_set_aside` in `tests/cluster/test_archive_case.py`, an
  expected failure.
- **Cost:** None.
