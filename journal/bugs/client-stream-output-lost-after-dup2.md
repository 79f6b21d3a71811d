# After `dup2` onto a stream's descriptor, the stream's output was dropped

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `fprintf` succeeded and the file stayed empty, in every run.
- **Cause:** stdio writes inside libc, and only descriptors 0 to 2 lost their placeholders.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `StreamWritesToTheFileThatReplacesItsDescriptor` in `tests/unit/preload/transparency_test.cc`. It failed
  without the fix.
- **Cost:** See that entry.
