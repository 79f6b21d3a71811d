# After a result that keeps failing, `mayfly recover` sets later results aside and succeeds

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** In a job with a checkpoint, the precopy of one result kept failing. A result that was closed after it,
  two minutes before the kill, is kept in `.mayfly-partial` and named, and the recovery succeeds.
- **Cause:** `ResultDrain::run_pass` confirms no pass with a failure. Since [the fix for half
  directories](checkpoint-recover-publishes-half-directory.md), `mayfly recover` sets the new results of unconfirmed
  passes aside, which is no error.
- **Fix:** None has been tried. Publishing them could put a `_SUCCESS` file before the failed result. An error for each
  unconfirmed result would also follow ordinary kills.
- **Test:** `SuccessfulRecoveryPublishesTheResultsAfterAFailingOne` in `tests/staging/committed_results_test.cc`,
  expected to fail.
- **Cost:** None.
