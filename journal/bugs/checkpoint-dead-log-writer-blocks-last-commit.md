# The new file of a dead writer prevented the last commit

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A terminated `tee` made every attempt start afresh (3 of 3 runs).
- **Cause:** The marker waited 30 s for a close that could not come.
- **Fix:** Such a file is left out at once.
- **Test:** `tests/unit/staging/checkpoint_order_test.cc`, `NewFileOfADeadWriterDoesNotBlockTheLastCommit`; the tester's
  own case failed before the fix and passes after it.
- **Cost:** None.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
