# In a full store an append stored more than its count, so the program's loop duplicated bytes

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** counts that added up to 62,914,560 bytes, a file of 63,664,176, and no failed call. 3 of 3 runs.
- **Cause:** a request that crosses a chunk boundary is stored in pieces. If a later piece was refused, the file kept the
  earlier ones, and the whole request failed with `ENOSPC`.
- **Fix:** `append_file` returns the stored prefix, and the mount replies with it as a short count, also for a call
  that it has joined. An append that fails with `ENOSPC` has stored nothing. There are two exceptions, in which
  [the program gets the error](mount-short-count-hides-error.md): an append that an eviction has interrupted, whose prefix
  is unknown, and `O_DIRECT` where the call may pass `fuse_direct_IO`, which turns a short count into `EIO`.
- **Test:** `tests/cluster/semantics/test_short_writes.py::test_count_of_a_refused_append_is_exact`, and
  `FullStoreTest.RefusedAppendReturnsItsStoredPrefix`.
- **Cost:** another node's append [could come between the prefix and the rest](core-short-append-tears-record.md), which is fixed.
- **Rejected:** storing the later pieces from the re-protection reserve, of which each file could then take 1 MiB.
