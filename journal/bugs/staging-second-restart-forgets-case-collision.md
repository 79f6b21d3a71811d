# A second restart forgot a committed result that a recovery had set aside for its case

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The results `Dark` and `dark` preceded a marker, the archive ignored case, and the job was killed. The
  first restart exited with 122. The second exited with 0, and its report verified without one of the two results.
- **Cause:** The recovery moved the precopy before it failed, so a repetition found nothing to fail for.
- **Fix:** The precopy stays. Each recovery fails and names it, until the user has moved it.
- **Test:** `test_second_restart_reports_a_result_that_was_set_aside` in `tests/cluster/staging/test_archive_case.py`.
  `test_recovery_keeps_all_files_whose_names_differ_only_in_case` had required the second recovery to succeed, which
  is this bug; it now requires a failure.
- **Cost:** Such a job does not resume unattended.
