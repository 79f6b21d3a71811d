# A job script did not see a file system that it had mounted inside the store

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Its writes went to the hidden directory, in every run.
- **Cause:** The library resolved paths with the mounts that it had read at its first call.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `tests/cluster/preload/test_preload.py::test_bind_mounts_and_later_submounts_are_obeyed`. It failed without the
  fix.
- **Cost:** See that entry.
