# Empty markers are ambiguous

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** An empty marker is not committed while a forked child keeps its descriptor.
- **Cause:** Only the release of its handle completes an empty marker, and the store does not know whether a write
  was intended.
- **Fix:** [The contract](../checkpoint-contract.md): the first close declares. The commit is unclean while a child has
  the marker, and `--allow-unclosed` accepts it.
- **Test:**
  `tests/cluster/checkpoint/test_checkpoint_contract.py::test_empty_marker_that_an_idle_child_has_open_is_committed_unclean`.
- **Cost:** None.
