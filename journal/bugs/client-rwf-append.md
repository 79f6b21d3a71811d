# A preloaded `pwritev2` with `RWF_APPEND` overwrote other nodes' records

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Two nodes that took turns lost records, in every run.
- **Cause:** The kernel takes the offset from its own size, and a WRITE has only the descriptor's flags.
- **Fix:** The library brackets the call with an `ioctl` that makes the thread's writes through that handle appends.
  If the page cache would split them, the call fails with `EOPNOTSUPP`. Setting `O_APPEND` for the call was
  rejected: it would misplace a concurrent `pwrite`. This does not help without the library.
- **Test:** `AppendFlagOfOneCallOverwritesNothing` in `tests/unit/preload/fast_path_test.cc`. It failed without the fix.
- **Cost:** Two more FUSE requests for each such call.
