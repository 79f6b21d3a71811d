# In the cached mode, an update of the kernel's size discarded a concurrent extension

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** workers on three nodes extended one file with `pwrite` and filled their ranges through a mapping.
  Every run had `SIGBUS`, and zeros after `fsync`, also on Linux 6.1.
- **Cause:** two. The loaded size was capped at a padded page, below a write that had completed since the size
  was measured. And after 10 ms the daemon loaded a size without the inode lock; `fuse_change_attributes` then
  truncates the page cache to it, also after a later write has returned.
- **Fix:** the cap never falls below a local write. A load needs the inode lock, held by the daemon or by a
  caller that waits for the load. Open, by reasoning: where `/proc` hides the call, a caller that has waited 10
  ms counts as that holder; and the load for a page fault after another node's truncate cannot wait for the
  lock.
- **Test:** `tests/cluster/page_cache/test_shared_extensions.py`, also in the guests. The open cases have none, because they could
  not be shown. With hidden calls, that workload lost no store in 14 runs of 5 s on Linux 7.3, six of them with 13 writers on
  one node, and in 4 on 6.1. The daemon's own request for the lock is queued by then, so only a `write` that was queued
  earlier can pass the load, and no test can stop the kernel between setting the size and truncating.
- **Cost:** a `stat` or `read` that finds a new size waits for its node's `fsync` of the file.
- **Failed attempts:** with only the first change, 3 of 3 runs on Linux 7.3 and 1 of 4 on 5.10 and 6.1 still
  lost stores.
