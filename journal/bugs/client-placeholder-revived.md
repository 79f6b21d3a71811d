# A dead daemon's descriptor was reopened on the next mount at its path

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 20 of 20 old descriptors overwrote closed files of a new store.
- **Cause:** A placeholder was replaced by opening its file id under the mount's path, and ids repeat.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** The reopening is deleted.
  `tests/cluster/preload/test_preload_faults.py::test_daemon_exit_fails_calls_that_need_the_mount`. It passed before too;
  the tester's case was rerun.
- **Cost:** See that entry.
