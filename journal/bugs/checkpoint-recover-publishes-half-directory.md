# `mayfly recover` before a restart publishes a directory with `_SUCCESS` alone

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The resumed job skipped that directory, exited with 0 and verified (3 of 3 runs).
- **Cause:** [The earlier fix](checkpoint-half-directory-is-published.md) applied only to the recovery that a restart
  runs.
- **Fix:** It applies to every stage-out that is linked to a checkpoint.
- **Test:** `RecoveryDoesNotPublishAnIndexBeforeItsResult` in `tests/unit/staging/committed_results_test.cc` compares both
  recoveries at each instant.
- **Cost:** For such a job, `mayfly recover` keeps the uncommitted results of the last two passes in `.mayfly-partial`,
  and names them.
  While one result cannot be saved, no pass is confirmed, so that applies to [all later results](checkpoint-failing-result-withholds-later-results.md).
