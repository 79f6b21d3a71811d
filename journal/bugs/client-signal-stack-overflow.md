# A handler on a signal stack of 8 KiB crashed in its first `open`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** It needed 8.3 KiB, against 3 KiB through FUSE.
- **Cause:** Opening the placeholder had a `PATH_MAX` array on the stack.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `FirstCallsOfASignalHandlerNeedLittleStack` in `tests/unit/preload/transparency_test.cc`. It failed without
  the fix.
- **Cost:** See that entry.
