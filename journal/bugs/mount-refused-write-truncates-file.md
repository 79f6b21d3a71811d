# A failed direct write truncated the file to the size that its node last saw

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** 3 of 3 runs lost another node's closed data after `ENOSPC` or `EFAULT` from an AIO write, or from
  a `pwrite` with `O_RDWR | O_DIRECT` in the cached mode.
- **Cause:** after a failed write beyond its size, `fuse_direct_IO` calls `fuse_do_truncate`, and the daemon
  executed that SETATTR.
- **Fix:** the daemon refuses the request if `/proc` shows a write call. If it shows neither that nor
  `ftruncate`, it refuses a handle's first truncate below the end of a failed WRITE with `EINTR` (not tested).
  Open: a write from an invalid buffer sends no WRITE, so it still truncates through `io_uring` or where `/proc`
  hides the call.
- **Test:** `tests/cluster/test_page_cache_faults.py::test_refused_write_truncates_nothing`, and
  `tests/cluster/test_write_calls.py::test_write_from_an_invalid_buffer_truncates_nothing`. The open case has
  none.
- **Cost:** one inspection for each `ftruncate`.
- **Evidence:** `update_mtime` (`fs/fuse/dir.c`) removes the mtime from an `ftruncate`, so both requests carry
  only the size and the handle.
