# Mappings and `sendfile` miss another node's `fsync` or `truncate`

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** with any number of writers, every run was stale until the next `open`, `stat`, `read` or lock on
  the reader's node.
- **Cause:** `filemap_splice_read` and page faults use cached pages without a request.
- **Fix:** partial. A `close` of changes has the primary call every node that has the file open, and waits until
  each has revalidated its kernel's size and pages. A node that defers its flushes used to skip that. It now does so
  only if it has found no readable descriptor on any mount during its deferral, which the first such descriptor
  ends. Open: an `fsync` or a `truncate` by path sends [one only for an extension](mount-extension-drops-mapped-stores.md), and a `munmap` after the `close` does not
  wait for it.
  Where `/proc` hides its buffer, a direct `read` does not revalidate a file that is mapped through `O_RDWR`.
- **Test:** `tests/cluster/semantics/test_close_visibility.py`;
  `tests/cluster/semantics/test_fuse_limits.py::test_mapping_sees_another_nodes_fsync` is an expected failure.
- **Cost:** none if no other node has the file open, except in a store of two nodes, which lists no readers.
  Otherwise a round of calls, a poll of the writers, and a comparison of all pages that are mapped with
  `O_RDWR`, 170 ms for 128 MiB in a tester's run. The call waits for the eviction of a silent reader.
  Revalidations drop pages, so [transfers into them](mount-pinned-pages-dropped.md) need their recovery more
  often. A file that many nodes write costs a round for each close, shared by concurrent ones, unless all its
  descriptors are `O_WRONLY`. A node's first readable descriptor of a file with a writer costs one more request.
- **Failed attempts:** without the exception, 64 opens, writes and closes of a shared file took 517 requests
  instead of at most 72. The primary does not know which writers can read. With a round at each `fsync` too,
  three nodes that filled a mapping of 240 MB with an `msync` for each row took over 200 s instead of 36.
- **Evidence:** Linux 6.12, `fs/fuse/file.c`: `fuse_splice_read` calls `filemap_splice_read` without a request.
