# `mayfly doctor` on a failed node made its applications write to the local disk

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** For a user other than root, in every run.
- **Cause:** The trial mount restored the mode of the directory.
- **Fix:** `doctor` reports a directory of mode 0, and leaves it alone.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_restart.py::test_doctor_leaves_the_mount_of_a_dead_node_failing`;
  seen to fail without the fix.
- **Cost:** None known; not measured.
