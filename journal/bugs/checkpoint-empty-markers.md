# Empty markers are ambiguous

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A new marker that is opened before the parts, and closed unwritten by a failure, commits half a
  generation. Conversely, an empty marker is not committed while a forked child keeps its descriptor.
- **Cause:** Only the release of its handle completes an empty marker, and the store does not know whether a write
  was intended.
- **Fix:** None, except where the committed version is not empty.
- **Test:** `tests/cluster/test_checkpoint_limits.py::test_unwritten_new_marker_ends_no_generation`, expected to
  fail.
- **Cost:** None.
