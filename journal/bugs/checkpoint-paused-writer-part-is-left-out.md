# A marker is committed without the open part of a paused node

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** The node is evicted while its new part is open at the marker. The part's close succeeds, and it is
  never committed.
- **Cause:** `has_lost_writer` counts as the writer's death, and a dead writer's new file is left out.
- **Fix:** None; not attempted.
- **Test:** `tests/cluster/test_checkpoint_limits.py::test_marker_is_not_committed_without_the_part_of_a_paused_node`,
  expected to fail.
- **Cost:** None.
