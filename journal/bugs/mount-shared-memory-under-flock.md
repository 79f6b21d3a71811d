# Programs that use a mapping as shared memory across nodes, under shared `flock` locks, lose updates

State: fixed

- **Found by:** reasoning about the design.
- **Symptom:** every run of two increments. An LMDB process that joins as the last one leaves may do so too;
  that was not shown.
- **Cause:** mappings are close-to-open, and only a shared `fcntl` lock on one byte marks such a program. HDF5
  takes shared `flock` locks without sharing memory.
- **Fix:** the loss is now an error. While a node has a shared `flock` lock on the file, a writeback fails with
  `EIO` if another writer has changed one of its bytes since the page was read. Such writebacks take a lock across
  nodes, so that one of two concurrent ones sees the other.
- **Test:** `tests/cluster/test_shared_memory.py`; its conflicts were seen to go unnoticed without the fix.
- **Cost:** two lock requests for each such writeback. Two nodes that store equal bytes get the error too.
- **Failed attempts:** reserving the file, as for SQLite, was rejected without a trial: it would refuse disjoint
  slabs, which merge correctly.
- **Evidence:** Linux 6.12, `fs/fuse/file.c`: neither `fuse_file_mmap` nor `fuse_page_mkwrite` announces a
  mapping.
