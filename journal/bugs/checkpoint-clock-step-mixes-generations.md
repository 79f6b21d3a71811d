# After a clock step backwards, half a generation replaced the checkpoint

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** One part of generation 2 was committed beside generation 1, in every run.
- **Cause:** The overwritten part got an older ctime than the marker.
- **Fix:** The call that completes a marker waits for a cut; see [checkpoint-cuts.md](../checkpoint-cuts.md).
- **Test:** `tests/unit/staging/checkpoint_order_test.cc`, `ClockOffsetsAndStepsChangeNoCommit`; the tester's own case
  failed before the fix and passes after it.
- **Cost:** Each marker waits for a round.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
