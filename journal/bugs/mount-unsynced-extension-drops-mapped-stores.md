# `msync` drops stores into a range that another node has added with a `write` and not synced

State: open

- **Found by:** an independent tester (a model), as a part of [another bug](mount-extension-drops-mapped-stores.md).
- **Symptom:** every run, for a mapping that is longer than the size that its node last saw. Stores into the rest of the
  last page are lost, and later pages raise `SIGBUS`. An `fstat` or a lock before the store avoids it.
- **Cause:** the kernel ends a writeback at its size, and a store sends no request.
- **Fix:** partial. Before Linux 6.17 the omitted stores stay in the page. So after a writeback that ended before the file's end,
  `msync`, `fsync`, an unlock and `close` raise the kernel's size within that page, retrieve it, and fail with `EIO` if a byte there is neither zero
  nor one that the file has had. The store is not written, since it may be older than the extension. Open: from Linux 6.17 the
  writeback zeroes the tail first. On any kernel the loss is silent if the page is dropped before the `msync`, as by the other
  node's sync, because the drop of a dirty page ends with its writeback. An unlock or `close` takes the inode lock
  for the check, since a cached `write` may be filling the tail.
- **Test:** `test_store_into_another_nodes_unsynced_extension_is_written` and
  `test_page_beyond_the_old_size_follows_an_unsynced_extension` in `tests/cluster/page_cache/test_mapping_updates.py`, expected failures.
  So are `test_msync_fails_for_a_store_into_an_unsynced_extension` and `test_release_fails_for_a_store_into_an_unsynced_extension`
  from Linux 6.17; the guests run them.
- **Cost:** such a call drops the last page.
- **Failed attempts:** `3e156c6` had a node announce a partial last page to all writers and raise its kernel's size inside the
  page's READ; their next extending write had that page dropped. It passed the test in the direct mode. In the cached mode a
  plain `pwrite` lost its byte in 2 of 18 runs. It was undone after an independent tester (a model) had shown two worse bugs:
  [zeroed records](mount-announced-page-zeroes-writes.md) and [a stall](mount-announced-page-stalls-beside-truncate.md).

  These were reasoned and rejected. The daemon cannot fetch the rest of the page during its writeback: `FUSE_NOTIFY_RETRIEVE` and
  `splice` end at the kernel's size too, and a fault on a mapping of its own waits for the lock that `fuse_launder_folio` holds. Failing each short writeback of a longer file would fail every program that maps
  a header while another node appends. A round for each extending `write` would make each append wait for all readers.
- **Evidence:** Linux 6.1: `fuse_send_writepage` (`fs/fuse/file.c`) cuts the request at the kernel's size, `filemap_fault` (`mm/filemap.c`) returns
  `VM_FAULT_SIGBUS` beyond it before any READ, and `fuse_page_mkwrite` sends no request.
