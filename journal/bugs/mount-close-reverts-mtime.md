# A `close` moves the mtime back, or replaces one that another node has set

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run with a write beyond the first chunk; rsync then kept a stale copy.
- **Cause:** the close assigned the time of a write that a poll had already applied, or that another node's
  write or `utime` had followed.
- **Fix:** applied progress is skipped, overtaken progress advances the time by 1 ns, and setting the mtime
  first polls the writers.
- **Test:** `tests/unit/fs/writeback_test.cc`, `DelayedProgressTest`; not run without the fix.
- **Cost:** `utime` of a file that other nodes are writing calls each of them.
