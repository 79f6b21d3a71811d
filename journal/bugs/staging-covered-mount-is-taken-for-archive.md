# A local mount that the archive covers on other nodes was taken for the archive

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 0 of 20 results reached the archive, with exit code 0.
- **Cause:** [The survey](staging-launching-host-lacks-mount.md) compared only the depths of mount points.
- **Fix:** A shared file system also outranks a local one, and more mounts on one mount point outrank fewer.
- **Test:** `tests/cluster/lifecycle/test_unmounted_node.py::test_job_does_not_start_if_other_hosts_have_a_mount_on_top`; it
  fails without the fix.
- **Cost:** none.
