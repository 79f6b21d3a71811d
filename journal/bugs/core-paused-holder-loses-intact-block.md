# A corrupt block was lost for good although its other holder was only paused

State: fixed

- **Found by:** the simulator, and an independent tester (a model).
- **Symptom:** One copy of a block is corrupt, and the other holder is evicted for a pause. If backfill
  reached the block before that node rejoined, the block gave `EIO` for good.
- **Cause:** Backfill sent the corrupt block and reported the shard as protected, so the returning node freed
  the only intact copy. Its silence was taken for its death.
- **Fix:** Backfill keeps a corrupt block only if the fallback copies cannot return: they were asked, or one
  of their daemons has exited or was restarted. Otherwise it repeats the page.
- **Test:** `ReadRepairTest.PausedNodeKeepsTheOnlyIntactCopyOfABlock` and
  `ReprotectionStopsWaitingForASilentNodeOnceTheCorruptFileIsDeleted` in `tests/replication`. Both failed
  without the fix.
- **Cost:** If the other holder has died silently, the shard keeps one copy, and the store stays `degraded`,
  until the block is overwritten or deleted or that node is restarted. An unreadable block already had this
  effect.
- **Failed attempts:** Protecting the shard while the view retains the old copy was only reasoned about. Every
  later primary would need a replicated list of the blocks that are unchanged since that copy.
