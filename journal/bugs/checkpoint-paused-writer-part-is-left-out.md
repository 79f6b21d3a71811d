# A marker is committed without the open part of a paused node

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The node is evicted while its new part is open at the marker. The part's close succeeds, and it is never
  committed.
- **Cause:** `has_lost_writer` counted as the writer's death, and a dead writer's new file is left out.
- **Fix:** The cut waits for such a file as for any open one. It is left out only once it counts as a log.
- **Test:** `tests/staging/declared_marker_test.cc`, `MarkerWaitsForTheOpenPartOfAnEvictedNode`;
  `tests/cluster/test_checkpoint_limits.py::test_marker_is_not_committed_without_the_part_of_a_paused_node`.
- **Cost:** A dead node's new file can delay commits for 30 s.
