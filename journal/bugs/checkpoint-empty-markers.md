# Empty markers are ambiguous

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** An empty marker is not committed while a forked child keeps its descriptor.
- **Cause:** Only the release of its handle completes an empty marker, and the store does not know whether a write
  was intended.
- **Fix:** None. `generate > DONE` looks the same until the child writes.
- **Test:** `tests/cluster/test_checkpoint_limits.py::test_empty_marker_that_an_idle_child_has_open_is_committed`,
  expected to fail.
- **Cost:** None.
