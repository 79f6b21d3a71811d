# A lock with `SEEK_END` uses the size that its node last saw

State: open

- **Found by:** reasoning about the design.
- **Symptom:** every run.
- **Cause:** `flock64_to_posix_lock` reads the inode's size without a request.
- **Fix:** partial. The preload library revalidates the size first, and [a `close` updates
  it](mount-sendfile-and-mappings-are-stale.md). Open for writes before that.
- **Test:** `tests/cluster/semantics/test_close_visibility.py::test_lock_from_the_end_uses_the_current_size`;
  `tests/cluster/semantics/test_fuse_limits.py::test_lock_from_the_end_follows_an_unclosed_write` is an expected failure.
- **Cost:** none.
- **Evidence:** Linux 6.12: `flock64_to_posix_lock` (`fs/locks.c`); `fuse_lk_fill` (`fs/fuse/file.c`) sends only
  absolute offsets.
