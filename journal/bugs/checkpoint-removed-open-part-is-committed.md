# A half part that is unlinked after the marker is committed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** An error handler removes the part that was open at the marker. It replaces the whole one in the
  archive.
- **Cause:** A cut stopped waiting for an open part that a scan no longer found.
- **Fix:** The cut is void if that file has a committed version or a closed sibling.
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `OpenPartThatIsRemovedEndsNoGeneration`.
- **Cost:** None.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
