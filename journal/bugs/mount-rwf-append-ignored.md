# Without the preload library, `RWF_APPEND` overwrites another node's appends, and `RWF_NOAPPEND` is ignored

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** 5 of 10 alternating records are lost, in every run.
- **Cause:** `fuse_write_flags` sends the descriptor's flags and those of synchronous writes, but not
  `IOCB_APPEND`. The request equals that of a `pwrite` at the kernel's size.
- **Fix:** partial. The daemon reads the flags from `/proc/TID/syscall`, up to a descriptor's first plain write.
  Open after that write, for AIO and `io_uring`, and where `/proc` hides the call.
- **Test:** `tests/cluster/test_write_calls.py`;
  `tests/cluster/test_fuse_limits.py::test_rwf_append_follows_another_nodes_append_after_a_write` is an expected
  failure.
- **Cost:** one inspection for each written descriptor; not measured.
- **Failed attempts:** an inspection of every write was rejected for its cost, without a trial.
- **Evidence:** Linux 6.12, `fs/fuse/file.c`, `fuse_write_flags`.
