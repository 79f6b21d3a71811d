# Repeating a revoked shared `flock` succeeded beside another node's exclusive lock

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After a pause of 12 s, in every run.
- **Cause:** The library answered from its own record of the lock.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `tests/cluster/preload/test_preload_faults.py::test_revoked_lock_fails_reads`. It was not run without the fix;
  the tester's case passes now.
- **Cost:** See that entry.
