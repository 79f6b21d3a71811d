# A marker is committed without the open part of a paused node

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The node is evicted while its new part is open at the marker. The part's close succeeds, and it is never
  committed.
- **Cause:** `has_lost_writer` counted as the writer's death, and a dead writer's new file is left out.
- **Fix:** The cut of the part's own generation waits for its close, unless it may be a log. Later markers leave it out.
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `MarkerWaitsForTheOpenPartOfAnEvictedNode` and
  `NewFileOfADeadNodeIsLeftOutAndBlocksNoLaterMarker`;
  `tests/cluster/checkpoint/test_checkpoint_limits.py::test_marker_is_not_committed_without_the_part_of_a_paused_node`.
- **Cost:** If the node has died, that one generation is skipped.
- **Failed attempts:** Treating the file as any open one committed a dead node's half file as a log, and blocked later
  markers for 30 s. An independent tester (a model) found both.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
