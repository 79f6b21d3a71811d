# Before Linux 6.6, a shared mapping that the preload library cannot serve gives `ENODEV`

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** on Linux 5.10, a preloaded process gets `ENODEV` from `ctypes.CDLL("libc.so.6").mmap`, at its descriptor limit, and
  without `/proc`. All three work without the library. A program without it gets `ENODEV` too, for a descriptor that it has inherited
  from a preloaded process or opened with `O_ASYNC`; and, reportedly, a preloaded one under a write lease.
- **Cause:** the descriptor is [direct](../direct-descriptors.md), and `fuse_file_mmap` refuses it without a request. The library
  does not see the first call, and cannot reopen the file in the others.
- **Why it is open:** OPEN fixes the mode. Only [a replacement of `mmap` for the whole process](client-earlier-mmap-gives-enodev.md)
  can be detected before it.
- **Test:** `test_mmap_from_the_handle_of_libc_succeeds` in `tests/cluster/preload/test_direct_descriptors.py`, an expected failure in the guests.
