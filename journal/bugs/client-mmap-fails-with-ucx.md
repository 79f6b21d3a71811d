# `mmap` of a store file failed in MPI programs that use UCX

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `EBADF` in every run, also with tcmalloc.
- **Cause:** Their hooks call `syscall(SYS_mmap)`, and the library replaced placeholders only in the first three
  arguments.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `DirectSystemCallsWork` in `tests/unit/preload/transparency_test.cc`. It failed without the fix.
- **Cost:** See that entry.
