# Before Linux 6.16, another node can miss stores that follow the `close`

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** old bytes just after `munmap` and exit, in 19 of 20 runs on Linux 6.1.
- **Cause:** `fuse_vma_close` (`fs/fuse/file.c`) only queues copies of the pages, and no FLUSH follows.
- **Fix:** none; it was not tried. `msync` avoids it.
- **Test:** `tests/cluster/test_page_cache.py::test_stores_after_the_close_are_visible_after_munmap`; an
  expected failure on those kernels.
- **Cost:** none.
