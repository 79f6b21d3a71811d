# `msync` dropped stores into a range that another node had added with a `write` and not synced

State: fixed

- **Found by:** an independent tester (a model), as a part of [another bug](mount-extension-drops-mapped-stores.md).
- **Symptom:** every run, for a mapping that is longer than the size that its node last saw. Stores into the rest of the
  last page were lost.
- **Cause:** the kernel ends a writeback at its size, and a store sends no request.
- **Fix:** in the direct mode, before a kernel gets the last page of a file with `O_RDWR`, its node announces that to all writers and raises the
  kernel's size. The next write of each writer that has seen the file grow has that page dropped before it returns. A new
  writer assumes an announcement if the file has other writers.
  [Later pages](mount-unsynced-extension-raises-sigbus.md) and [the cached mode](mount-cached-mode-drops-mapped-stores.md) stay open.
- **Test:** `test_store_into_another_nodes_unsynced_extension_is_written`, `test_stores_follow_each_unsynced_extension` and
  `test_appenders_store_into_each_others_records` in `tests/cluster/test_mapping_updates.py`.
- **Cost:** a last page is read twice, with a request to the primary in between. With other writers, that and the next
  extending write each cost a round of calls, which waits for the eviction of a silent writer. So does a node's first
  extending write to a file with other writers.
- **Failed attempts:** reasoned and rejected. The daemon cannot fetch the rest of the page, since `FUSE_NOTIFY_RETRIEVE` and
  `splice` end at the kernel's size too. Failing each short writeback of a longer file would fail every program that maps
  a header while another node appends. Dropping the page at overwrites too worked, and needlessly endangered pinned pages.
