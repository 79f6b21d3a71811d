# One node without the input's mount gave COMMAND an empty input

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Exit code 0 with an empty directory, for one rank of three in each staging mode (2 of 2 runs).
- **Cause:** Only stage-outs checked the mount.
- **Fix:** Stage-ins and imports check it too. If a node lacks it at the start, the stage-in is blocking, and the
  other nodes do its work.
- **Test:** `tests/cluster/lifecycle/test_unmounted_node.py::test_empty_mount_point_is_not_taken_for_the_input`; it fails
  without the fix.
- **Cost:** one cached `statx` for each archive call, and about 100 bytes for each pending directory; not measured.
