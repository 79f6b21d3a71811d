# Programs that use a mapping as shared memory across nodes, under shared `flock` locks, lose updates

State: open

- **Found by:** reasoning about the design.
- **Symptom:** every run of two increments. An LMDB process that joins as the last one leaves may do so too;
  that was not shown.
- **Cause:** mappings are close-to-open, and only a shared `fcntl` lock on one byte marks such a program. HDF5
  takes shared `flock` locks without sharing memory.
- **Fix:** none.
- **Test:** `tests/cluster/test_fuse_limits.py::test_increments_of_a_mapping_under_shared_flock_locks_add_up`;
  an expected failure.
- **Cost:** none.
- **Evidence:** Linux 6.12, `fs/fuse/file.c`: neither `fuse_file_mmap` nor `fuse_page_mkwrite` announces a
  mapping.
