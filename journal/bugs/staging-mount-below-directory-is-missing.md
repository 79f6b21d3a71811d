# A mount below `ARCHIVE_DIR` that one node lacked cost input and results

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Input was omitted, or results went below the empty mount point, with exit code 0.
- **Cause:** Only the mount of `ARCHIVE_DIR` itself was checked.
- **Fix:** The survey collects the mount points that any node has below it, and the check requires them all.
- **Test:**
  `tests/cluster/test_unmounted_node.py::test_node_without_a_mount_below_the_directory_leaves_it_to_the_others`; it
  fails without the fix.
- **Cost:** a node without such a mount does no work for that directory. An inner mount that vanishes later is not
  noticed.
