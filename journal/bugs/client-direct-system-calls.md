# Direct system calls on a placeholder answered wrongly

State: fixed

- **Found by:** the library's own documentation, and an independent tester (a model).
- **Symptom:** A direct `close` left the file open, `dup` gave an unusable descriptor, and `F_GETFL` reported
  `O_PATH`. By the source, a direct `umask` and a failed `dup3` were ignored too.
- **Cause:** The kernel had another file open than the library.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `DirectSystemCallsWork` in `tests/unit/preload/transparency_test.cc`. It failed without the fix.
- **Cost:** See that entry.
