# A clock that was 20 ms ahead hid the marker

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 0 of 8 generations were committed, and 1 of 8 at 2 ms.
- **Cause:** The newest file was found by the ctimes of different hosts.
- **Fix:** The call that completes a marker waits for a cut; see [checkpoint-cuts.md](../checkpoint-cuts.md).
  Without a declared marker, the leader orders announced changes.
- **Test:** `tests/unit/staging/checkpoint_order_test.cc`, `ClockOffsetsAndStepsChangeNoCommit`; the tester's own case
  failed before the fix and passes after it.
- **Cost:** Each marker waits for a round. Without one, a message for each file.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
