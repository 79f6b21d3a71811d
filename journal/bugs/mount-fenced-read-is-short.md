# A `pread` under a revoked lock is short, and no call reports an error

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 4 MiB of 512 MiB, after a pause of 11 s in which another node took the lock. The unlock and `close` returned 0.
- **Cause:** the kernel splits a call into READ requests, and returns the count of the successful ones (`fuse_direct_io`,
  `filemap_read`). Any `EIO` after the first request is lost in this way, that of an unreachable shard too.
- **Fix:** `HiddenReadErrors` keeps the error on the handle until that offset is read or `close` returns it. That first fix
  still misled a program that ignores `close`, even with the preload library if the read used FUSE. The library and the C API now
  ask for the error (`kTakeReadErrorCommand`) after a short count that does not end at the kernel's size, and return it.
  The read mount, which gets no FLUSH, answers it with any earlier failure of that inode.
  [Other programs still get the count.](mount-plain-read-hides-error.md)
- **Test:** `tests/cluster/faults/test_short_reads.py`; `HiddenReadErrorsTest`.
- **Cost:** one hash table update for each direct READ. A preloaded short `read` of a pipe or socket costs an `lseek`, and
  one of a file also one or two `statx` calls without a request.
  Requests do not show where a call begins, so a sequential reader that
  has got `EIO` from `read` may get it from `close` too.
- **Failed attempts:** only reasoned about. `EIO` from the unlock of a revoked lock would cover only the fence, and would fail
  the call that is documented to end it. Reading the rest of the buffer would repeat a timeout, and could join
  two ranges where the file offset is shared.
