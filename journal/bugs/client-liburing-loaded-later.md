# io_uring reads failed if liburing arrived with a plug-in

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `EBADF`, in every run.
- **Cause:** The library looked for liburing only at start-up.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `DirectSystemCallsWork` in `tests/unit/preload/transparency_test.cc`. It failed without the fix.
- **Cost:** See that entry.
