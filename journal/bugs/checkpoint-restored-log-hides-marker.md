# A restored log that was appended to after the marker hid it

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Three attempts never got beyond generation 1.
- **Cause:** The first change of an unknown file did not count as an append.
- **Fix:** The call that completes a marker waits for a cut; see [checkpoint-cuts.md](../checkpoint-cuts.md).
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `RestoredLogMayFollowTheLastMarkerOfAFailedJob`; the tester's
  own case failed before the fix and passes after it.
- **Cost:** Each marker waits for a round.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
