# A marker loses a part of an earlier generation that it still needs

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Generation 2 of an incremental checkpoint added `part2`. Generation 3 unlinked `part1` to rewrite it, and
  the job was killed. The archive had marker 2 without `part1` (3 of 3 runs).
- **Cause:** `MarkerPolicy::amend_cut` took any new sibling for the successor of an older one, and committed its
  removal.
- **Fix:** Such a file stays in the commit until the next marker or COMMAND's success. The guess now only decides
  whether appends that follow the removal are committed.
- **Test:** `RemovalOfAnEarlierFileIsCommittedWithTheNextMarker` and `RemovalOfAnEarlierFileLeavesNothingUncommitted` in
  `tests/staging/declared_marker_test.cc`. The first replaces `RemovalOfAnEarlierGenerationIsCommitted`, whose calls
  were those of this bug.
- **Cost:** A restart also gets the generation that the program removed after its last marker, beside later appends to
  logs. If the archive has skipped that generation, the commit copies it too.
