# `RWF_APPEND` overwrites another node's appends, and `RWF_NOAPPEND` is ignored, where `/proc` does not show the call

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 5 of 10 alternating records were lost, in every run.
- **Cause:** `fuse_write_flags` sends the descriptor's flags and those of synchronous writes, but not
  `IOCB_APPEND`. The request equals that of a `pwrite` at the kernel's size.
- **Fix:** A write that may be at the kernel's size is [stored only into a hole](../conditional-writes.md). After a
  refusal the daemon reads `/proc`. If that shows nothing, it raises the kernel's size and gives `EINTR`, and the repeated
  call is right. A hidden `RWF_NOAPPEND` gives `EOPNOTSUPP`. [Some cases remain](mount-hidden-rwf-append-misplaced.md).
- **Test:** `tests/cluster/page_cache/test_write_calls.py`, and `test_hidden_rwf_*` and `test_hidden_write_fails_*` in
  `test_hidden_calls.py` beside it.
- **Cost:** A hidden `pwrite` at its kernel's size, over bytes that another node has not closed, gives `EINTR` once.
- **Failed attempts:** Inspecting a descriptor only up to its first plain write missed every later call. Inspecting every
  write missed hidden and asynchronous calls, and raised the median `pwrite` of 4 KiB from 91-119 µs to 151-163.
- **Evidence:** Linux 6.12, `fs/fuse/file.c`, `fuse_write_flags`.
