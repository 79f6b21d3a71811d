# A lock with `SEEK_END` uses the size that its node last saw

State: open

- **Found by:** reasoning about the design.
- **Symptom:** every run. By reasoning, a new descriptor can also inherit the `F_OFD_SETLK` locks of one that
  was just closed.
- **Cause:** `flock64_to_posix_lock` reads the inode's size without a request. A lock's owner is the address
  of the open file, which the kernel can reuse before its RELEASE arrives.
- **Fix:** the preload library revalidates the size first. None in the mount.
- **Test:** `tests/cluster/test_fuse_limits.py::test_lock_from_the_end_uses_the_current_size`; an expected
  failure.
- **Cost:** none.
- **Evidence:** Linux 6.12: `flock64_to_posix_lock` (`fs/locks.c`); `fuse_lk_fill` (`fs/fuse/file.c`) sends only
  absolute offsets.
