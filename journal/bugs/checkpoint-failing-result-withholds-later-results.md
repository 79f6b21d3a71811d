# After a result that keeps failing, `mayfly recover` sets later results aside and succeeds

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** In a job with a checkpoint, the precopy of one result kept failing. A result that was closed after it,
  two minutes before the kill, was kept in `.mayfly-partial` and named, and the recovery succeeded.
- **Cause:** `ResultDrain::run_pass` confirms no pass with a failure. Since [the fix for half
  directories](checkpoint-recover-publishes-half-directory.md), `mayfly recover` sets the new results of unconfirmed
  passes aside, which was no error.
- **Fix:** From its second failing pass in a row, the leader records the failure in `failure.jsonl`. Unless a later pass
  is confirmed, `mayfly recover` names that result, in its report too, and exits with 1. Publishing the later results
  could put a `_SUCCESS` file before the failed one. A restart needs neither, and goes on.
- **Test:** `RecoveryFailsWhileItWithholdsTheLaterResults` in `tests/unit/staging/committed_results_test.cc`; it fails without
  the fix.
- **Cost:** One small write for each failing pass. An archive that refuses even that one has no such record.
