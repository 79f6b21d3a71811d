# Before Linux 6.16 and without the preload library, another node can miss stores that follow the `close`

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** old bytes just after `munmap` and exit, in 19 of 20 runs on Linux 6.1.
- **Cause:** `fuse_vma_close` (`fs/fuse/file.c`) only queues copies of the pages, and no FLUSH follows.
- **Fix:** the preload library [waits for the writeback](../direct-descriptors.md#munmap) in `munmap`, `exit` and `_exit`.
  For other programs, and for a mapping that `execve` or a signal ends, it is partial. On those kernels, an `open` or S3 `GET` of a file with another writer first has the writers finish their
  writebacks. That includes `O_WRONLY` and `O_TRUNC`, whose writes a late writeback used to overwrite: without
  `writeback_cache`, `fuse_open` takes no inode lock, contrary to an earlier guess. A `GET` on the mapping's own node waits too.
  Open until the writebacks arrive, for reads and writes through a descriptor that another node already had open.
- **Test:** `tests/cluster/preload/test_direct_descriptors.py::test_open_descriptor_has_the_stores_after_the_mapping_ends`,
  whose three cases failed on Linux 5.10 before. Without the library,
  `tests/cluster/s3/test_s3_mappings.py`, which failed on Linux 6.1 before,
  `tests/cluster/page_cache/test_page_cache.py::test_stores_after_the_close_are_visible_after_munmap` and
  `test_write_replaces_the_stores_that_are_visible_after_munmap`, in the guests.
  `test_open_descriptor_has_the_stores_visible_after_munmap` is an expected failure there, and was seen to
  fail on Linux 6.1. Later kernels wait in `munmap`, so they cannot show it.
- **Cost:** a round of calls to the writers for each such `open`, and a writeback of their dirty pages; not
  measured.
- **Failed attempts:** reasoned and rejected. A round before each `read` and `write` would make every rank of a shared `O_RDWR` file call all
  writers each time. The mapper's node cannot announce the stores, because the first one sends no request.
- **Evidence:** Linux 6.1: `fuse_vma_close` calls `write_inode_now`, and `fuse_writepages_fill` ends a page's writeback once it has copied the page.
  No later step of `munmap` waits for the daemon: `fuse_file_put` sends RELEASE in the background except for virtio-fs, and
  `fuse_write_inode` sends its SETATTR only for dirty times, which need the writeback cache.
