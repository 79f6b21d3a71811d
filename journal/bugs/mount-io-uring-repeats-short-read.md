# An `io_uring` read at the end of a file returns repeated bytes

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 16 bytes from a file of 4, in every run. It came in with [the page cache
  correction](../page-cache-correction.md).
- **Cause:** without `FUSE_ASYNC_DIO`, a direct read returns its short count at once and does not advance its
  position, so `io_uring` continues at the same offset.
- **Fix:** the direct mode enables asynchronous direct I/O. A reply that may have to lock a mapped page is
  sent from a private thread.
- **Test:** `tests/cluster/page_cache/test_page_cache.py::test_io_uring_read_ends_at_the_end_of_the_file`; seen to fail
  without the fix.
- **Cost:** such a read into a mapping is [not protected](mount-pinned-pages-dropped.md).
