# A failed restart removed the dead mount, so applications wrote to the local disk

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A restart with silent peers or a wrong secret did so in every run.
- **Cause:** The daemon fell back to a new bring-up, whose failure ran the predecessor's cleanup list.
- **Fix:** A daemon that finds a recorded store leaves the cleanup to the cleanup process, which [waits for
  the store's end](operation-terminated-node-exposes-local-disk.md).
- **Test:**
  `tests/cluster/lifecycle/test_lifecycle_restart.py::test_mount_keeps_failing_after_a_restart_attempt_that_reaches_no_peer`;
  seen to fail without the fix.
- **Cost:** None known; not measured.
