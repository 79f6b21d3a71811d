# A part that is closed and renamed after the marker is committed under its temporary name

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The commit has the new marker, `part1.tmp` and the old `part1`, and the whole state never follows.
- **Cause:** Only appends and removals could amend a cut.
- **Fix:** So can the rename of such a part over another file. The state before the rename, which the directory really
  had, can still be committed first.
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `PartMayGetItsFinalNameAfterTheMarker`.
- **Cost:** None.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
