# With a second marker, an open part is committed with half of the next generation

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The directory has `DONE` and `latest`. A part stays open, and is overwritten after the marker.
- **Cause:** Any two markers counted as those of independent workers, which may finish their parts after another's
  marker.
- **Fix:** Only sibling markers do. A part that has no committed version is still accepted; see
  [checkpoint-open-part-counts-as-log.md](checkpoint-open-part-counts-as-log.md).
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `SecondMarkerDoesNotAdmitAnOverwriteOfAnOpenPart`.
- **Cost:** None.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
