# Mappings and `sendfile` miss an `fsync`, and a `close` of a file that three nodes write

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** with any number of writers, every run was stale until the next `open`, `stat`, `read` or lock on
  the reader's node.
- **Cause:** `filemap_splice_read` and page faults use cached pages without a request.
- **Fix:** partial. A `close` of changes has the primary call every node that has the file open, and waits until
  each has revalidated its kernel's size and pages. Open: if three nodes write, a node with several writable
  handles sends no such request; nor does an `fsync`, a `truncate` by path, or a `munmap` after the `close`.
- **Test:** `tests/cluster/test_close_visibility.py`;
  `tests/cluster/test_fuse_limits.py::test_mapping_sees_a_close_of_a_file_that_three_nodes_write` is an expected
  failure. It is not strict, because the primary grants no deferral while another request has the file's latch.
  `test_mapping_sees_another_nodes_fsync` in that file is a strict one.
- **Cost:** none if no other node has the file open, except in a store of two nodes, which lists no readers.
  Otherwise a round of calls, a poll of the writers, and a comparison of all pages that are mapped with
  `O_RDWR`, 170 ms for 128 MiB in a tester's run. The call waits for the eviction of a silent reader.
  Revalidations drop pages, so [transfers into them](mount-pinned-pages-dropped.md) need their recovery more
  often.
- **Failed attempts:** without the exception, 64 opens, writes and closes of a shared file took 517 requests
  instead of at most 72. The primary does not know which writers can read. With a round at each `fsync` too,
  three nodes that filled a mapping of 240 MB with an `msync` for each row took over 200 s instead of 36.
- **Evidence:** Linux 6.12, `fs/fuse/file.c`: `fuse_splice_read` calls `filemap_splice_read` without a request.
