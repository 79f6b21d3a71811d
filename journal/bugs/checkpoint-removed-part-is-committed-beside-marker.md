# A marker loses a part of an earlier generation that it still needs

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Generation 2 of an incremental checkpoint added `part2`. Generation 3 unlinked `part1` to rewrite it, and
  the job was killed. The archive had marker 2 without `part1` (3 of 3 runs).
- **Cause:** `MarkerPolicy::amend_cut` took any new sibling for the successor of an older one, and committed its
  removal.
- **Fix:** Such a file stays in the commit until the next marker or COMMAND's success, unless the program removes an
  older marker too. If the next marker's cut lacks the file and finds the archive full, the removal is committed first.
- **Test:** `RemovalOfAnEarlierFileIsCommittedWithTheNextMarker`, `RemovalOfAnEarlierFileLeavesNothingUncommitted`,
  `GenerationThatIsRemovedWithItsMarkerLeavesTheCommit` and `ArchiveWithSpaceForTwoGenerationsGetsEach` in
  `tests/unit/staging/declared_marker_test.cc`. The first replaces `RemovalOfAnEarlierGenerationIsCommitted`, whose calls
  were those of this bug.
- **Cost:** If the marker is rewritten in each generation, a restart also gets the files that the program removed after
  the last one, [beside later appends](checkpoint-removed-file-stays-beside-later-appends.md) to logs. If the archive
  has skipped those, the commit copies them too.
- **Failed attempts:** Keeping all such files made the archive need space for three generations. With a quota of 2.5,
  every later commit failed. An independent tester (a model) found that.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
