# Before Linux 6.16 and without the preload library, another node can miss stores that follow the `close`

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** old bytes just after `munmap` and exit, in 19 of 20 runs on Linux 6.1.
- **Cause:** `fuse_vma_close` (`fs/fuse/file.c`) only queues copies of the pages, and no FLUSH follows.
- **Fix:** the preload library [waits for the writeback](../direct-descriptors.md#munmap) in `munmap`, `exit` and `_exit`.
  For other programs, and for a mapping that `execve` or a signal ends, it is partial. On those kernels, an `open` or S3 `GET` of a file with another writer first has the writers finish their
  writebacks. That includes `O_WRONLY` and `O_TRUNC`, whose writes a late writeback used to overwrite: without
  `writeback_cache`, `fuse_open` takes no inode lock, contrary to an earlier guess. Open until the writebacks arrive, for an
  S3 `GET` on the mapping's own node, and for reads and writes through a descriptor that was already open.
- **Test:** `tests/cluster/preload/test_direct_descriptors.py::test_open_descriptor_has_the_stores_after_the_mapping_ends`,
  whose three cases failed on Linux 5.10 before. Without the library,
  `tests/cluster/s3/test_s3_mappings.py`, which failed on Linux 6.1 before,
  `tests/cluster/page_cache/test_page_cache.py::test_stores_after_the_close_are_visible_after_munmap` and
  `test_write_replaces_the_stores_that_are_visible_after_munmap`, in the guests.
  `test_open_descriptor_has_the_stores_visible_after_munmap` is an expected failure there, and was seen to
  fail on Linux 6.1. Later kernels wait in `munmap`, so they cannot show it.
- **Cost:** a round of calls to the writers for each such `open`, and a writeback of their dirty pages; not
  measured.
