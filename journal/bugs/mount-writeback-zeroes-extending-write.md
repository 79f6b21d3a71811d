# In the cached mode from Linux 6.17, an extending `pwrite` is stored as zeros if its page is written back meanwhile

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 17 of 20 files.
- **Cause:** the kernel's writeback zeroes the page beyond its size, which the write raises only after its
  reply.
- **Fix:** those kernels always get the direct mode, also under Yama. `MAYFLY_FUSE_DIRECT_READS=0` no longer
  overrides that. The cached mode itself is unchanged. The test suite forces it with `MAYFLY_TEST_CACHED_MODE`, to
  cover the code for older kernels.
- **Test:** in `tests/cluster/page_cache/test_page_cache_races.py`,
  `test_setting_selects_the_cached_mode_only_where_writebacks_zero_nothing`.
  `test_extending_writes_are_stored_while_their_page_is_written_back` is an expected failure in the forced mode.
- **Cost:** under Yama on those kernels, a process with a shared mapping can get `EINTR` from `read`.
- **Failed attempts:** restoring the bytes from the caller, and raising the size between two invalidations
  before the reply. The notifications waited for the page lock of each next write, took all 32 threads, and
  deadlocked the mount. It was removed, and that wait now has a timeout.
