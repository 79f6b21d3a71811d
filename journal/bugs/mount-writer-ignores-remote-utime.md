# `stat` on a writing node ignored an earlier mtime that another node had set

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run, after a write beyond chunk 0 and until its `close` or `fsync`.
- **Cause:** the node replaced the inode's times with those of its unpublished write unless the mtime was later,
  although the `utime` had polled that write.
- **Fix:** the node records which write a poll has returned, and then shows the inode's times once their ctime
  has reached that write's. A primary whose clock is behind by more than the time between the two calls still
  hides the `utime` until the flush.
- **Test:** `tests/cluster/semantics/test_posix_namespace.py::test_writer_sees_the_mtime_that_another_node_sets`.
- **Cost:** none.
