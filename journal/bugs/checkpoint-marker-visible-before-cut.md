# A process that polls the marker can begin the next generation before the cut

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Its new part is committed beside that marker. So is that of a rank which does not wait for the
  marker's call to return. Before cuts, such a state was skipped.
- **Cause:** The call takes effect, and only then asks for the round.
- **Fix:** A call that makes a marker visible first asks for a round, and runs once all nodes have locked the
  directory (`CompleteMarkers`). The lock lasts until the cut. Where it cannot, the generation is skipped: if a change
  follows a failed round, or a read of a marker that has stayed open. What remains is in
  [checkpoint-long-open-marker-is-overtaken.md](checkpoint-long-open-marker-is-overtaken.md).
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `ProcessThatPollsTheMarkerDoesNotOvertakeItsCut`;
  `tests/cluster/checkpoint/test_checkpoint_markers.py::test_process_that_polls_the_marker_does_not_overtake_its_cut`;
  `tests/cluster/checkpoint/test_checkpoint_limits.py::test_part_that_follows_a_visible_marker_is_not_committed_with_it`.
- **Cost:** One more broadcast in a marker's round. A marker that stays open delays other changes for 1 s.
- **Failed attempts:** Two designs were rejected before they were built. Delaying the observer misses the entries that
  the writer's own kernel has cached. Ending the lock at the first close fails for `echo > DONE`, where the shell
  closes a duplicate before it writes.
