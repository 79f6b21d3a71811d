# In the cached mode, `msync` drops stores into a range that another node has added with a `write` and not synced

State: open

- **Found by:** an independent tester (a model), as a part of [another bug](mount-unsynced-extension-drops-mapped-stores.md).
- **Symptom:** every run, for stores into the rest of the last page. A `stat`, `read` or lock before the store avoids it.
- **Cause:** the kernel ends a writeback at its size, and a store sends no request.
- **Fix:** none.
- **Test:** `test_store_into_another_nodes_unsynced_extension_is_written` in
  `tests/cluster/test_mapping_updates.py`, an expected failure in that mode.
- **Cost:** none.
- **Failed attempts:** the fix of the direct mode passed that test. But a plain `pwrite` then lost its byte in 2 of 18 runs of
  `test_concurrent_resizes_and_syncs_of_mapped_files_finish` on Linux 7.3, and in none of 15 without it. The drop can meet a
  cached `write` in the same page.
