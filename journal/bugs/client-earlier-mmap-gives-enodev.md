# Before Linux 6.6, a preloaded process with tcmalloc could not map a file

State: fixed

- **Found by:** an independent tester (a model), before the release.
- **Symptom:** on Linux 5.10, with gperftools 2.7 in `LD_PRELOAD`, Python's `mmap.mmap` gave `ENODEV`. It worked in a7073a0.
- **Cause:** tcmalloc defines `mmap` and makes the system call itself. The library comes last in `LD_PRELOAD`, so it saw the
  `open` and [made the descriptor direct](../direct-descriptors.md), but did not see the `mmap`.
- **Fix:** before it marks an open, the library calls the first definition of `mmap` with an invalid descriptor. Unless that call
  reaches the library, descriptors stay cached. Comparing addresses would also exclude sanitizers and profilers, which forward the call.
- **Test:** `test_open_is_direct_only_if_mmap_is_intercepted` in `tests/cluster/preload/test_direct_descriptors.py`.
- **Cost:** such a process keeps the limits of cached descriptors, and makes one failing call for each readable open in a store.
