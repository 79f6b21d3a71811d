# All results went to the local disk of a launching host that lacked the archive's mount

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 0 of 20 files reached the archive, with exit code 0 (2 of 2 runs).
- **Cause:** That host's view was the reference. The other nodes refused the work, which fell back to the
  coordinator.
- **Fix:** All nodes describe the mount first. If one has a mount that covers the directory that this host sees, the
  command fails before COMMAND starts. No majority is needed.
- **Test:** `tests/cluster/lifecycle/test_unmounted_node.py::test_job_does_not_start_if_only_other_hosts_have_the_mount`; it
  fails without the fix.
- **Cost:** one call to each node for each directory; not measured. If the local view is a local file system, a
  silent node delays the start by up to a minute.
