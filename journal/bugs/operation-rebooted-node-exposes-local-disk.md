# Workers on a node that had rebooted wrote to its local disk

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A node rebooted between two steps of COMMAND and stayed in the `--no-kill` job. The next worker there
  created its results below the mount path, and the job exited with 0 without them.
- **Cause:** The reboot removes the mount, and the preload library checked only hosts outside `MAYFLY_HOSTS`.
- **Fix:** It checks on every host but the launching one, without a request to the mount.
  [Workers without the library](operation-unguarded-host-exposes-local-disk.md) remain.
- **Test:** `tests/cluster/lifecycle/test_min_nodes.py::test_preloaded_worker_does_not_start_on_a_node_that_has_lost_its_mount`;
  seen to fail without the fix.
- **Cost:** Three system calls at the start of a worker. A preloaded process that cannot see the mount, as in a
  container without it, does not start until a variable is unset.
