# In a full store, a crash during the eviction of the other holder leaves the shard unavailable

State: open

- **Found by:** the simulator.
- **Symptom:** 2 of 12,000 seeds with three tiny nodes. Later 1 of 30,000 and 1 of 100,000 of all kinds. Two tries on real daemons did not show it. The shard
  gives `EIO` until other files are deleted.
  The other holder can also be one that is being retired.
- **Cause:** The returning node must store all that the shard has grown by, and that can exceed its reserve.
- **Fix:** Only for [data that was deleted meanwhile](core-merge-keeps-superseded-data.md). The rest needs a merge onto
  another node, which was not built; [failed-disks.md](../failed-disks.md) has the rejected options.
- **Test:** `ExpectedFailureTest.FullNodeTakesOverAfterACrashDuringItsEviction` in `tests/unit/replication`.
- **Cost:** None.
