# A `read` gets the error of another process's writeback, whose `close` then succeeds

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run in a full store, and on the last node. It came in with [the page cache
  correction](../page-cache-correction.md).
- **Cause:** the kernel writes a range back before a direct read, and hands the error to its first caller.
- **Fix:** the daemon reports success to the kernel, and itself fails `fsync`, `msync`, the unlock and the
  `close` of `O_RDWR` descriptors.
- **Test:** `tests/cluster/page_cache/test_page_cache.py::test_failed_writeback_fails_the_writers_close_and_no_read`;
  seen to fail without the fix.
- **Cost:** `sync_file_range` and `syncfs` do not report the error.
