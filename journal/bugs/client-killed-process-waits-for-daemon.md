# A killed preloaded process does not end while its daemon is paused

State: open

- **Found by:** an independent reviewer (a model).
- **Symptom:** The process releases its memory, and can be reaped only once the daemon answers. At 505736a it
  ended at once.
- **Cause:** Its descriptors are now the kernel's, whose close waits for the daemon. That wait is what keeps
  [a reaped process's request](client-reaped-request-applied-late.md) from destroying data, which was worse.
- **Fix:** None yet.
- **Test:** `tests/cluster/preload/test_preload_faults.py::test_killed_client_of_paused_daemon_exits`, an expected
  failure.
- **Cost:** None.
- **Failed attempts:** See [real-descriptors.md](../real-descriptors.md).
- **Evidence:** Linux 6.12: `do_exit` calls `exit_files` before `exit_notify`; `fuse_flush` forces its request,
  for which `request_wait_answer` (`fs/fuse/dev.c`) waits despite `SIGKILL`. `FOPEN_NOFLUSH` would also omit the
  release of POSIX locks.
