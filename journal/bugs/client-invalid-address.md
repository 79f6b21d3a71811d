# An invalid buffer or path raised `SIGSEGV`, not `EFAULT`

State: open

- **Found by:** the library's own documentation.
- **Symptom:** In every preloaded call on the store.
- **Cause:** The library accessed the memory itself.
- **Fix:** Paths and writes go to the kernel. A read checks its buffer with `MADV_POPULATE_WRITE`, and leaves an
  invalid one to the kernel. Before Linux 5.14 that advice does not exist, and such a read still raises the signal.
- **Test:** `InvalidAddressesGiveEfault` in `tests/preload/transparency_test.cc`. It failed without the fix.
  It is skipped before Linux 5.14, the only kernels on which the bug is still open.
- **Cost:** One `madvise` for each piece of a read. Not measured separately.
