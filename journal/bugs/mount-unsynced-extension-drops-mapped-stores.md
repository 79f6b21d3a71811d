# `msync` drops stores into a range that another node has added with a `write` and not synced

State: open

- **Found by:** an independent tester (a model), as a part of [another bug](mount-extension-drops-mapped-stores.md).
- **Symptom:** every run, for a mapping that is longer than the size that its node last saw. Stores into the rest of the
  last page are lost, and later pages raise `SIGBUS`. An `fstat` or a lock before the store avoids it.
- **Cause:** the kernel ends a writeback at its size, and a store sends no request.
- **Fix:** none.
- **Test:** `test_store_into_another_nodes_unsynced_extension_is_written` and
  `test_page_beyond_the_old_size_follows_an_unsynced_extension` in `tests/cluster/page_cache/test_mapping_updates.py`, expected failures.
- **Cost:** none.
- **Failed attempts:** `3e156c6` had a node announce a partial last page to all writers and raise its kernel's size inside the
  page's READ; their next extending write had that page dropped. It passed the test in the direct mode. In the cached mode a
  plain `pwrite` lost its byte in 2 of 18 runs. It was undone after an independent tester (a model) had shown two worse bugs:
  [zeroed records](mount-announced-page-zeroes-writes.md) and [a stall](mount-announced-page-stalls-beside-truncate.md).

  These were reasoned and rejected. The daemon cannot fetch the rest of the page, since `FUSE_NOTIFY_RETRIEVE` and
  `splice` end at the kernel's size too. Failing each short writeback of a longer file would fail every program that maps
  a header while another node appends. A round for each extending `write` would make each append wait for all readers.
