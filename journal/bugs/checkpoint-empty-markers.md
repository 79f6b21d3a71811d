# Empty markers are ambiguous

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** An empty marker is not committed while a forked child keeps its descriptor.
- **Cause:** Only the release of its handle completes an empty marker, and the store does not know whether a write
  was intended.
- **Fix:** None. `generate > DONE` makes the same calls until the child writes: a create, a fork, and the parent's
  close. A kill can come at any time before that write, so every rule that commits the first program's marker also
  commits the second one's unwritten marker over a whole generation. [Inspecting the
  child](checkpoint-inherited-result-is-withheld.md) failed in that way for results.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_limits.py::test_empty_marker_that_an_idle_child_has_open_is_committed`,
  expected to fail.
- **Cost:** None.
