# Before Linux 6.15, the death of a writer with only a mapping is misjudged

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** After `mmap`, `close`, stores and `SIGKILL`, the half file got its name without a warning: 10 of 10
  runs on Linux 6.1, 8 of 10 on 6.12. Conversely, a file that was unmapped just before the kill can be partial.
- **Cause:** Neither an exit nor `munmap` waits for the writeback there, so /proc is read after the process has been
  reaped or killed. [A pidfd](client-killed-mapper-is-reaped-early.md) keeps the exit status only from Linux 6.15.
- **Fix:** [For preloaded processes](client-killed-preloaded-mapper.md). Open: without the library, for an inherited mapping,
  beyond 48 mappings of a process, and by reading for one that `mprotect` has made writable after the close.
- **Test:** `tests/cluster/page_cache/test_old_kernels.py::test_killed_mapper_is_detected_on_an_old_kernel`, an expected
  failure.
- **Cost:** None.
- **Failed attempts:** Reasoned and rejected: counting a reaped mapper as killed would fail programs that exit
  normally with a mapping. A hidden descriptor in the preload library would drop the process's `fcntl` locks when it
  is closed.
