# Without the preload library, `RWF_APPEND` overwrites another node's appends, and `RWF_NOAPPEND` is ignored

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** 5 of 10 alternating records are lost, in every run.
- **Cause:** `fuse_write_flags` sends the descriptor's flags and those of synchronous writes, but not
  `IOCB_APPEND`. The request equals that of a `pwrite` at the kernel's size.
- **Fix:** none in the mount.
- **Test:** `tests/cluster/test_fuse_limits.py::test_rwf_append_follows_another_nodes_append`; an expected
  failure.
- **Cost:** none.
- **Failed attempts:** reading `/proc/TID/syscall` for every write was rejected without a trial: Yama,
  `io_uring` and AIO defeat it.
