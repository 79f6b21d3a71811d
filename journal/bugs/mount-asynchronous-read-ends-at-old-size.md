# In the direct mode, an AIO or `io_uring` read ends at the size that its node last saw

State: open

- **Found by:** reasoning about the kernel.
- **Symptom:** a false end of file after another node's append, through a descriptor that was already open, in
  every run. It is a regression of [the page cache correction](../page-cache-correction.md).
- **Cause:** `fuse_direct_IO` uses the kernel's size without a request.
- **Fix:** partial. The preload library revalidates the file in `io_submit`, and [a `close` updates the
  size](mount-sendfile-and-mappings-are-stale.md). So does [an `fsync`](mount-extension-drops-mapped-stores.md). Open for
  writes before those.
- **Test:** `tests/cluster/page_cache/test_page_cache.py::test_asynchronous_read_sees_another_nodes_append`;
  `tests/cluster/semantics/test_fuse_limits.py::test_asynchronous_read_sees_an_unclosed_append` is an expected failure.
- **Cost:** none.
- **Evidence:** Linux 6.12, `fs/fuse/file.c`: `fuse_direct_IO` returns 0 if `offset >= i_size`, so there is no
  request to fail.
- **Failed attempts:** polling `O_RDWR` files was rejected without a trial: it only bounds the delay, and each
  poll can ask every writer.

  The round of an `fsync` after every direct `write` passed this test, and removed [the `SIGBUS` of new
  pages](mount-unsynced-extension-drops-mapped-stores.md) in its test. It was left out because each write then waits for every
  node that has the file open, and it could not be tested with many nodes or with faults. In two runs on a loaded machine,
  twelve nodes wrote 1,500 to 1,600 blocks a second to one file instead of about 9,000, and a small write took 0.4 to 0.7 ms
  beside two readers instead of 0.2.
