# The short count of a large write hid the error of a request that had stored bytes

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** after a partition longer than `--io-timeout`, an appended file had 1 MiB of zeros or duplicates,
  although no `write` and no `close` had failed. 2 of 2 runs. After `ENOSPC`, a `pwrite` changed bytes beyond its count.
- **Cause:** if a later WRITE request of a call fails, the kernel returns the count of the earlier ones and drops the
  error. The program then appends the rest again.
- **Fix:** `HiddenWriteErrors` keeps the error if the request may have stored bytes. That of an append fails the
  handle's next `write`, and also the next one of its thread. That of another write is dropped once its range is written
  again, or its thread gets an error. Until then `fsync` and `close` return it.
- **Test:** `tests/cluster/semantics/test_short_writes.py`, and `tests/unit/fuse/hidden_write_errors_test.cc`.
- **Cost:** where `/proc` hides the call, a sequential write's error can be reported twice. A `close` can fail after a
  short count although the refused request has stored nothing. Each `writev` reads its vector from the caller.
