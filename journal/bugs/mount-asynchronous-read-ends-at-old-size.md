# In the direct mode, an AIO or `io_uring` read ends at the size that its node last saw

State: open

- **Found by:** reasoning about the kernel.
- **Symptom:** a false end of file after another node's append, through a descriptor that was already open, in
  every run. It is a regression of [the page cache correction](../page-cache-correction.md).
- **Cause:** `fuse_direct_IO` uses the kernel's size without a request.
- **Fix:** none. `open`, `stat`, `read` and locks correct the size, and files that are open only for reading
  are polled.
- **Test:** `tests/cluster/test_page_cache.py::test_asynchronous_read_sees_another_nodes_append`; an expected
  failure.
- **Cost:** none.
