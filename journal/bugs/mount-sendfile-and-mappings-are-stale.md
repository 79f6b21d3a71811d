# `sendfile`, `splice`, `copy_file_range` and mappings of an open file miss another node's `close`

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** every run, until the next `open`, `stat`, `read` or lock on the reader's node. In the direct
  mode, AIO and `io_uring` reads end at the same outdated size. The preload library corrects the three calls.
- **Cause:** `filemap_splice_read` and page faults use cached pages without a request.
- **Fix:** none. A close would have to wait for an invalidation on every node, which can block on a page lock.
- **Test:** `tests/cluster/test_fuse_limits.py::test_sendfile_sees_another_nodes_close`; an expected failure.
- **Cost:** none.
- **Evidence:** Linux 6.12, `fs/fuse/file.c`: `fuse_splice_read` calls `filemap_splice_read` without a request.
