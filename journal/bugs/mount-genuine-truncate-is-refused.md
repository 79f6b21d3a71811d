# A truncate that looked like the rollback of a write gave `EINTR` at every attempt

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** a truncate to the kernel's outdated size, by `io_uring`, an i386 program, or in a PID namespace
  with its parent's `/proc`. It was a regression of [the refusal of
  rollbacks](mount-refused-write-truncates-file.md).
- **Cause:** `/proc` showed another call than `ftruncate`, or another process, and the refusal left the kernel's
  size unchanged.
- **Fix:** a refusal starts a revalidation, the i386 numbers are known, and the daemon ignores a `/proc` of
  another PID namespace.
- **Test:**
  `tests/cluster/page_cache/test_write_calls.py::test_io_uring_truncate_to_the_kernels_outdated_size_can_be_repeated`. The
  other two routes have none.
- **Cost:** none.
