# AIO reads into heap memory fail with `EINTR`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 20 of 20 reads after the writeback of an unrelated mapping. It came in with [the page cache
  correction](../page-cache-correction.md).
- **Cause:** the daemon could not find the buffer, and assumed that it was mapped.
- **Fix:** reads of a process with an AIO or `io_uring` ring are never refused.
- **Test:** `tests/cluster/page_cache/test_page_cache.py::test_asynchronous_read_succeeds_after_a_writeback`; seen to
  fail without the fix.
- **Cost:** as for [io_uring](mount-io-uring-repeats-short-read.md).
