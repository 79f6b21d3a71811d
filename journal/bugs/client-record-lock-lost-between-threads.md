# An `fcntl` lock vanished when another thread used its own descriptor of the file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 3 in 9 to 13 rounds with a concurrent writer; now 0 in 3,376.
- **Cause:** [That temporary descriptor](client-record-lock-lost-after-exec.md) was closed after the other thread
  had locked.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `MappingAnotherDescriptorKeepsARecordLock` in `tests/unit/preload/transparency_test.cc`. It failed without
  the fix.
- **Cost:** See that entry.
