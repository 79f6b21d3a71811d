# A resumed job's report omits results that COMMAND staged out and removed

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** COMMAND ran `mayfly stage-out`, removed the result from the store, and was killed after a commit. The
  file was in the archive, but the next attempt's report verified without it.
- **Cause:** `Precopier::copy_file` records a published file in the journal only if a pass finds it in the store.
- **Fix:** None, for lack of time. The command's stage-out would have to write that record itself.
- **Test:** `tests/cluster/test_resumed_reports.py::test_report_has_a_result_that_was_staged_out_and_removed`, an
  expected failure that is not strict, because a pass can precede the removal.
- **Cost:** None.
