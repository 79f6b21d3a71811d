# Where `/proc` does not show the call, `RWF_APPEND` overwrites another node's appends, and `RWF_NOAPPEND` is ignored

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** 5 of 10 alternating records are lost, in every run.
- **Cause:** `fuse_write_flags` sends the descriptor's flags and those of synchronous writes, but not
  `IOCB_APPEND`. The request equals that of a `pwrite` at the kernel's size.
- **Fix:** partial. The daemon reads the flags of every write from `/proc/TID/syscall`. Open for AIO and
  `io_uring`, after a call of those or of `splice` on the descriptor, and where `/proc` hides the call.
- **Test:** `tests/cluster/page_cache/test_write_calls.py`. In `tests/cluster/semantics/test_fuse_limits.py`,
  `test_rwf_append_follows_an_unclosed_append_after_an_asynchronous_write` is an expected failure, as are the
  tests `test_hidden_rwf_*` of `tests/cluster/page_cache/test_hidden_calls.py`.
- **Cost:** the median `pwrite` of 4 KiB takes 151 to 163 µs instead of 91 to 119, in three alternating runs on
  three nodes at a load of 30. For 1 MiB the ranges overlap.
- **Failed attempts:** inspecting a descriptor only up to its first plain write missed every later call.
- **Evidence:** Linux 6.12, `fs/fuse/file.c`, `fuse_write_flags`.
