# Four of 95,000 simulator seeds fail for causes that are not established

State: open

- **Found by:** the simulator, at commit 71bd1ff.
- **Symptom:** Seed 134294: a closed, unlinked file still exists 0.5 s after the rejoin of its last user. Seeds
  147051 and 153469, without an eviction: a synced file has a lost writer, and a closed one counts as unclosed. Seed
  168246: an allocation gets `ENOSPC` 1.2 s after a disk has regained its capacity.
- **Cause:** Not established. They may be gaps in the checks.
- **Fix:** None tried.
- **Test:** `mayfly-simulator --trace SEED` at that commit; the seeds change with the code. There is no expected
  failure.
- **Cost:** None.
