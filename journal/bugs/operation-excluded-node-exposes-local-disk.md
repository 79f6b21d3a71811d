# Workers on a node that `--min-nodes` has excluded write to its local disk

State: open

- **Found by:** a review of the design (a model).
- **Symptom:** Their `mkdir -p` below `MAYFLY_ROOT` succeeds.
- **Cause:** The node has no mount, and may never have run a daemon.
- **Fix:** None. Start workers only on `MAYFLY_HOSTS`.
- **Test:** `tests/cluster/test_min_nodes.py::test_mount_directory_of_an_excluded_node_fails`. It is expected
  to fail.
- **Cost:** None.
