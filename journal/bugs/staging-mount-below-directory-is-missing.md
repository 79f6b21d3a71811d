# A mount below `ARCHIVE_DIR` that one node lacked cost input and results

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Input was omitted, or results went below the empty mount point, with exit code 0.
- **Cause:** Only the mount of `ARCHIVE_DIR` itself was checked.
- **Fix:** The survey collects the visible mount points that any node has below it, and the check requires them all.
- **Test:**
  `tests/cluster/lifecycle/test_unmounted_node.py::test_node_without_a_mount_below_the_directory_leaves_it_to_the_others` and
  `test_archive_faults.py::test_nothing_is_written_below_an_inner_mount_that_vanishes`; both fail without the fix.
- **Cost:** one cached `statx` for each inner mount and archive call. A node without such a mount does no work for
  that directory.
- **Failed attempts:** The first fix checked inner mounts only once, and also required those that another mount
  covers.
