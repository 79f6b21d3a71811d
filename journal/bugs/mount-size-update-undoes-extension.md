# In the cached mode, an update of the kernel's size discarded a concurrent extension

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** workers on three nodes extended one file with `pwrite` and filled their ranges through a mapping.
  Every run had `SIGBUS`, and zeros after `fsync`, also on Linux 6.1.
- **Cause:** two. The loaded size was capped at a padded page, below a write that had completed since the size
  was measured. And after 10 ms the daemon loaded a size without the inode lock; `fuse_change_attributes` then
  truncates the page cache to it, also after a later write has returned.
- **Fix:** the cap never falls below a local write. The reply to a write waits for every load of a smaller size, so no
  store can follow it in time. Preloaded processes [write directly](../direct-descriptors.md), and need nothing more. A cached
  write can hold a page lock that the load needs. So a load takes the inode lock, or borrows it from a caller until a write
  shows that this does not hold it. A cached write that still meets such a load fails with `EIO` after 1 s, if its process
  has mapped the range. Open, by reasoning: stores of another process, or into a mapping that is made just after that write.
- **Test:** `tests/cluster/page_cache/test_shared_extensions.py`, also in the guests; `WriteDuringLoadTest` and
  `LoadDoesNotBorrowTheInodeLockThatAWriteHolds` in `tests/unit/fuse/page_cache_test.cc`, whose kernel stops between setting
  the size and truncating. No test can stop a real one there.
  `ExpectedFailureStoreOfAnotherProcessAfterACachedWriteSurvives` has the open case.
- **Cost:** a `stat` or `read` that finds a new size waits for its node's `fsync` of the file.
- **Failed attempts:** with only the first change, 3 of 3 runs on Linux 7.3 and 1 of 4 on 5.10 and 6.1 still
  lost stores.
  Failing the write whatever its process has mapped gave `EIO` to programs that only write, read and truncate. Never borrowing
  the lock would fail a hidden `lseek` after every truncate on another node, since that call holds it.
- **Evidence:** Linux 6.1: `fuse_change_attributes` (`fs/fuse/inode.c`) releases `fi->lock` between `i_size_write` and
  `truncate_pagecache`, and takes no inode lock. That truncate waits for the page that `fuse_fill_write_pages` keeps locked until the
  reply, so the reply cannot wait for it. A later store sends no request, and `truncate_inode_pages_range` discards a dirty page without
  one. Only `fuse_read_update_size` lowers the size without a truncate, and any concurrent reply makes it do nothing.
