# The requests of one AIO or `io_uring` append were stored in any order

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 14 of 100 appends of 4 MiB had their parts of 1 MiB permuted, in the direct mode.
- **Cause:** with `FUSE_ASYNC_DIO` the kernel sends all requests of a call at once, and each was appended on its
  own.
- **Fix:** one thread reads them from the device in order, and a handle stores them one at a time. The requests
  after a failed one fail too.
- **Test:** `tests/cluster/page_cache/test_write_calls.py::test_asynchronous_append_keeps_the_order_of_its_requests`.
- **Cost:** the copy of a large append no longer overlaps the reading of the next request; not measured.
