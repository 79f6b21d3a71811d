# A store of the value that an outdated mapped page holds is lost before the other node's sync

State: open

- **Found by:** an independent tester (a model), as a part of [another bug](mount-store-equals-outdated-byte.md).
- **Symptom:** Every run: the other node's unsynced bytes stay, although `msync` succeeds. An `fstat` or a lock before
  the store avoids it.
- **Cause:** A writeback has whole pages, and `fuse_page_mkwrite` sends no request. So the page equals one whose other
  bytes alone were stored, which must merge.
- **Fix:** None is possible in the mount.
- **Test:** `tests/cluster/semantics/test_fuse_limits.py::test_store_of_the_value_in_an_outdated_page_is_written`,
  expected to fail.
