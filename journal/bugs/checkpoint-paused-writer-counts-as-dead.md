# A marker is committed with half of a paused node's part that has no siblings

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The writer's daemon was paused for 6 s after the marker. The commit had half of the part, and the
  finished part was never committed. With the pause before the marker, the commit lacked the part.
- **Cause:** If the file could be a log, its node's eviction ended the wait at once, like the writer's death.
- **Fix:** The cut waits as for any open file: 30 s, or until the next marker or COMMAND's end. It then leaves a new
  file out, and a close by the returned node adds it to that generation. Later markers include a file that the
  returned node is writing again.
- **Test:** `MarkerWaitsForThePartWithoutSiblingsOfAPausedNode`, `NewLogOfAReturnedNodeIsCommittedWithTheNextMarker` and
  `NewLogOfAnEvictedNodeDoesNotBlockTheLastCommit` in `tests/unit/staging/declared_marker_test.cc`.
  `NewFileOfADeadNodeIsLeftOutAndBlocksNoLaterMarker` required the file's own generation within 2 s, which is this bug,
  since the inode does not tell a dead node from a paused one. It now allows 32 s for that generation alone.
- **Cost:** A dead node's new log delays one commit by 30 s. After a longer pause the marker is committed without the
  part until its close, which is [the ambiguity of parts and logs](checkpoint-open-part-counts-as-log.md).
- **Failed attempts:** Keeping a returned node's log in the waiting cut skipped that generation: the node's join ends
  the cut's protection, so the copy finds the log changed.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
