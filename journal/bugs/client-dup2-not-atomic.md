# Another thread's `write` failed with `EBADF` during `dup2`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 23 to 29 writes in 1,000 log rotations.
- **Cause:** The target was an untracked placeholder for a moment.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `ReplacingADescriptorIsAtomic` in `tests/unit/preload/transparency_test.cc`. It failed without the fix.
- **Cost:** See that entry.
