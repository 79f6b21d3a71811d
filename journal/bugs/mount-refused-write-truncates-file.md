# Where `/proc` hides the call, a direct write that fails before its first request truncates the file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** also with a visible call, 3 of 3 runs lost another node's closed data after `ENOSPC` or `EFAULT` from an AIO
  write, or from a `pwrite` with `O_RDWR | O_DIRECT` in the cached mode.
- **Cause:** after a failed write beyond its size, `fuse_direct_IO` calls `fuse_do_truncate` with that outdated
  size, and the daemon executed the SETATTR.
- **Fix:** unless `/proc` shows `ftruncate`, the daemon skips a truncate from a write call, one to the kernel's
  size, and a handle's first one below the end of a failed WRITE (not tested under Yama). It replies `EINTR` if
  the file has another size.
- **Test:** `tests/cluster/page_cache/test_page_cache_faults.py::test_refused_write_truncates_nothing`, and
  `tests/cluster/page_cache/test_write_calls.py::test_write_from_an_invalid_buffer_truncates_nothing`; for a
  hidden call, `tests/cluster/page_cache/test_hidden_calls.py::test_hidden_write_from_an_invalid_buffer_truncates_nothing`.
- **Cost:** one inspection for each `ftruncate`. An `IORING_OP_FTRUNCATE` or a hidden `ftruncate` to the
  kernel's outdated size [gives `EINTR`](mount-calls-give-eintr-without-signal.md) until the daemon has updated that
  size. It does so at once, under the inode lock, because the kernel ignores a size during each retry. The test of
  retries also passed without that lock.
- **Failed attempts:** the first fix knew only write calls and failed WRITE requests. A tester then lost data
  through `io_uring`, with an invalid buffer and in 3 of 5,489 kills. The second trusted every hidden call
  that no failed WRITE preceded, and lost another node's bytes in 4 of 4 runs in a PID namespace.
- **Evidence:** `update_mtime` (`fs/fuse/dir.c`) removes the mtime from an `ftruncate`, so both requests carry
  only the size and the handle.
