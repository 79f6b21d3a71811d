# An invalid buffer or path raised `SIGSEGV`, not `EFAULT`

State: fixed

- **Found by:** the library's own documentation.
- **Symptom:** In every preloaded call on the store.
- **Cause:** The library accessed the memory itself.
- **Fix:** Paths and writes go to the kernel. A read checks its buffer with `MADV_POPULATE_WRITE`, or before
  Linux 5.14 with a `futex` call for each page.
- **Test:** `InvalidAddressesGiveEfault` in `tests/unit/preload/transparency_test.cc`, also with `madvise` denied.
- **Cost:** One `madvise` for each piece of a read. Not measured separately.
