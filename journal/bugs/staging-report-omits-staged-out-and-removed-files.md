# A resumed job's report omits results that COMMAND staged out and removed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** COMMAND ran `mayfly stage-out`, removed the result from the store, and was killed after a commit. The
  file was in the archive, but the next attempt's report verified without it.
- **Cause:** `Precopier::copy_file` records a published file in the journal only if a pass finds it in the store.
- **Fix:** In a job with a checkpoint, the nodes record each file that a `mayfly stage-out` publishes below a
  stage-out's archive directory, in that stage-out's precopy directory. The final report and a recovery add those
  files that the archive still has unchanged.
- **Test:** `tests/cluster/checkpoint/test_resumed_reports.py::test_report_has_a_result_that_was_staged_out_and_removed`; seen to
  fail without the fix.
- **Cost:** One more synced append for each batch of such a command. A `mayfly run` on a host without the results'
  mount does not find the records.
