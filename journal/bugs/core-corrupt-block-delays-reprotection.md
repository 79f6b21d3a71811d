# A shard with a corrupt block kept one copy after a silent death

State: fixed

- **Found by:** a review, and the simulator.
- **Symptom:** The other holder of the block died silently. The shard was not re-protected until that node
  restarted, or the file was deleted or overwritten.
- **Cause:** A regression of [another fix](core-paused-holder-loses-intact-block.md): backfill waited, because the
  node may only be paused and has the only intact block.
- **Fix:** Backfill sends the corrupt block and stores a deferred repair among the shard's records, so that it
  survives failovers and migrations. Each write removes its range from those records. A node asks the primary for
  such ranges before it frees a fallback copy.
- **Test:** `ReadRepairTest.ShardWithACorruptBlockIsReprotectedAfterASilentDeath` and
  `DeferredRepairOutlastsAFailoverAndKeepsLaterWrites`. The simulator no longer restarts such a node.
- **Cost:** One lookup of a record for each write, and one round trip before a fallback copy is freed. Beyond 4,096
  corrupt blocks in a shard, backfill still waits. A node that is over 75% full frees its copy without the offer if
  that would have to wait for a second evicted node.
- **Failed attempts:** Accepting an old block whose checksum equals that of the corrupt one needs no record, but was
  dropped after reading `trim_blocks`: the copies of a partly overwritten block can have different checksums.
  The first version named the fallback copies at once. In 1 of 30,000 seeds, a later backup committed a pending write,
  and the repair reverted it.
