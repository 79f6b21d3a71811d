# After `SIGTERM` to one supervisor, its applications wrote to the local disk

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The writes succeeded, and the node's restart then failed with `ENOTEMPTY`, in every run. With
  `--mount` in a shared directory, its `rmdir` unmounted every node.
- **Cause:** The supervisor tore its node down although the store went on.
- **Fix:** The signal ends only the data process. A launcher's supervisor stays until the store ends; one that
  was started by hand exits after 2 s and leaves the mount failing. The cleanup process follows restarts, and
  no longer takes a silent majority for the end of the store.
- **Test:**
  `tests/cluster/lifecycle/test_lifecycle_restart.py::test_mount_of_a_terminated_node_fails_until_its_restart`; seen to
  fail without the fix.
- **Cost:** A dead mount stays on a host that is cut off when the store ends, until it reaches the others or
  `mayfly down` runs there.
