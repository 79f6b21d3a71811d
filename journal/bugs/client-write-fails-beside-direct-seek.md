# A preloaded `write` gives `EIO` if another thread's direct system call moves its file offset

State: open

- **Found by:** a comparison of the manual with its earlier versions (a model).
- **Symptom:** Without the library the two calls are ordered, and both succeed.
- **Cause:** [A write through shared memory](../shared-memory-writes.md) reads the offset before it stores, and advances
  it afterwards. It does not see direct system calls.
- **Fix:** None. `MAYFLY_FAST_PATHS=never` avoids it.
- **Test:** None: the other call must fall into the write's round trip.
- **Failed attempts:** Reserving the range by `lseek` first: a killed writer would leave zeros in a shared log.
