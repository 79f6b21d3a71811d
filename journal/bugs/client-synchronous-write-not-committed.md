# A preloaded `O_DSYNC` write to a small file did not count as a sync

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Every second generation was never committed, in every run.
- **Cause:** The library flushed only if the write had left something to publish.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `tests/cluster/staging/test_killed_writers.py::test_open_journal_is_committed_after_each_sync`. It failed
  without the fix. An earlier commit had fixed only the descriptor's first write.
- **Cost:** See that entry.
