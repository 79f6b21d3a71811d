# A placeholder could not be replaced at the node's limit of open files

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Calls that needed the kernel failed on a descriptor that was already open.
- **Cause:** The replacement was a second open.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** The replacement is deleted. `DirectSystemCallsWork` in `tests/unit/preload/transparency_test.cc`. It failed
  without the fix.
- **Cost:** See that entry.
