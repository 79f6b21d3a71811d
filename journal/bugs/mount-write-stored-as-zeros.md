# A `pwrite` at the end of a shortened file is stored as zeros

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** a writer uses `O_RDWR` while another process of its node reads. The archive gets the zeros too.
- **Cause:** when the daemon changes the kernel's size, the kernel zeroes the rest of that page without the
  inode lock, also between a write's copy and the daemon's read of its request.
- **Fix:** from Linux 6.6, writes bypass the page cache. On older kernels the daemon changes the size under
  the inode lock. If it cannot get that within 10 ms, a write with zeros in exactly that range fails with
  `EINTR`, without effect.
- **Test:** `tests/cluster/page_cache/test_page_cache_races.py::test_write_at_a_new_end_is_stored_beside_a_reader`; seen
  to fail without the `EINTR`.
- **Cost:** before Linux 6.6, `SEEK_END` after another node's change waits 10 ms if the file is open with
  `O_RDWR`.
- **Failed attempts:** the inode lock alone: the write can hold it while it waits for the READ that needs the
  new size.
