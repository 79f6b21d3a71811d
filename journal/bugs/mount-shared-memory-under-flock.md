# Programs that used a mapping as shared memory across nodes, under shared `flock` locks, lost updates

State: fixed

- **Found by:** reasoning about the design.
- **Symptom:** every run of two increments. An LMDB process that joins as the last one leaves may do so too;
  that was not shown.
- **Cause:** a store reaches other nodes only at a sync, and only a shared `fcntl` lock on one byte marks such a program. HDF5
  takes shared `flock` locks without sharing memory.
- **Fix:** while a node has a shared `flock` lock through `O_RDWR`, a writeback fails with `EIO` if another
  writer has changed one of its bytes since the page was read. Its write is conditional on the bytes that it has compared, so
  the chunk's primary refuses the second of two concurrent ones. A sync drops the other nodes' outdated pages, so increments
  that take turns are all counted. A load and a store with another node's increment and sync between them lose that
  increment, as in local shared memory.
- **Test:** `tests/cluster/page_cache/test_shared_memory.py`.
- **Cost:** two nodes that store equal bytes get the error too.
- **Failed attempts:** a lock across nodes around each such writeback detected concurrent ones too, and was removed.
  A tester paused its holder for 15 s: in 4 of 4 runs the lock was revoked, and an `msync` of disjoint bytes failed.
  Counting the locks of read-only descriptors let any reader fail slabs that overlap with equal bytes.
  Reserving the file, as for SQLite, was rejected without a trial: it would refuse disjoint
  slabs, which merge correctly.
- **Evidence:** Linux 6.12, `fs/fuse/file.c`: neither `fuse_file_mmap` nor `fuse_page_mkwrite` announces a
  mapping.
