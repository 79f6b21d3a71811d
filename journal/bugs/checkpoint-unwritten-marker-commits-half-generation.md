# A new marker that a failure closes unwritten commits half a generation

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The program opens the marker, writes some parts and fails. They are committed with the empty marker.
- **Cause:** The release of an empty marker completed it, whatever had happened since its open.
- **Fix:** The open now takes a round. An empty marker ends no generation if other files have been added, replaced or
  truncated since that round.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_limits.py::test_unwritten_new_marker_ends_no_generation`.
- **Cost:** A program that opens an always empty marker before its parts gets a commit only when it succeeds.
