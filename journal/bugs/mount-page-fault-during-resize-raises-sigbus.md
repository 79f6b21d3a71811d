# In the cached mode, a page fault during truncates of two nodes can raise `SIGBUS`

State: fixed

- **Found by:** CI.
- **Symptom:** `test_mixed_access_neither_hangs_nor_loses_bytes[page_cache-1]` timed out once under AddressSanitizer, on a
  loaded machine. In 1 of about 450 repetitions, the worker with the file's last page died of `SIGBUS` within the file's size.
- **Cause:** A short READ waits until the kernel has lowered its size, which a local truncate prevents. After 200 ms it gave
  `EINTR`, so that no `read` returns padding. For a page fault, the kernel turns that error into `SIGBUS`.
- **Fix:** A thread that `/proc` shows outside any system call gets the page.
- **Test:** `PageCacheTest.ShortReadDuringAResizeFailsNoPageFault`. With the 200 ms set to 0 in a scratch build, 7 of 8 loops of
  the workload got `SIGBUS` within 7 rounds without the fix, and none of 12 in 115 rounds with it.
- **Cost:** A concurrent `read` of that page can [return its padding](mount-cached-read-returns-padding.md). Where `/proc` hides
  the thread, [the error remains](mount-calls-give-eintr-without-signal.md).
- **Wrong guess:** A deadlock from the changes to `close`. `multiprocessing.Pool` merely waits forever for a killed worker.
- **Also seen:** In the eighth of those loops, the same `EINTR` shortened a `pread` by its last page. That belongs to the open bug.
