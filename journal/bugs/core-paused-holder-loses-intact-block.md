# A corrupt block was lost for good although its other holder was only paused

State: fixed

- **Found by:** the simulator, and an independent tester (a model).
- **Symptom:** One copy of a block is corrupt, and the other holder is evicted for a pause. If backfill
  reached the block before that node rejoined, the block gave `EIO` for good.
- **Cause:** Backfill sent the corrupt block and reported the shard as protected, so the returning node freed
  the only intact copy. Its silence was taken for its death.
- **Fix:** The returning node offers the block before it frees its copy; see
  [the deferred repairs](core-corrupt-block-delays-reprotection.md).
- **Test:** `ReadRepairTest.PausedNodeKeepsTheOnlyIntactCopyOfABlock` in `tests/unit/replication`. It failed without the fix.
- **Cost:** That of the deferred repairs.
- **Failed attempts:** Making backfill wait for the silent node. After a silent death, the shard kept one copy.
