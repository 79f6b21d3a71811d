# The writeback of an earlier store replaces the mtime that `futimens` has set

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run.
- **Cause:** the dirty pages were written after the SETATTR.
- **Fix:** setting an explicit mtime first writes the pages back, with `sync_file_range`, which needs no inode
  lock.
- **Test:** `tests/cluster/page_cache/test_page_cache.py::test_writeback_keeps_an_mtime_that_was_set_after_the_store`;
  seen to fail without the fix.
- **Cost:** not measured.
