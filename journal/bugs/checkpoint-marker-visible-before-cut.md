# A process that polls the marker can begin the next generation before the cut

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** Its new part is committed beside that marker. So is that of a rank which does not wait for the
  marker's call to return. Before cuts, such a state was skipped.
- **Cause:** The call takes effect, and only then asks for the round.
- **Fix:** None. A rename could run inside the lock. A marker that is written in place is visible before its close
  in any case.
- **Test:**
  `tests/cluster/test_checkpoint_limits.py::test_part_that_follows_a_visible_marker_is_not_committed_with_it`,
  expected to fail.
- **Cost:** None.
