# An `fcntl` lock from before `exec` was dropped although the process closed nothing

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Another node got the exclusive lock, in every run.
- **Cause:** Replacing a placeholder closed a temporary descriptor of the file, and the library did not know of the
  lock.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `MappingAnotherDescriptorKeepsARecordLock` in `tests/unit/preload/transparency_test.cc`. It failed without
  the fix.
- **Cost:** See that entry.
