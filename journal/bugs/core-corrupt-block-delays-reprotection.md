# A shard with a corrupt block keeps one copy after a silent death

State: open

- **Found by:** a review.
- **Symptom:** The other holder of the block dies silently. The shard is not re-protected until that node
  restarts, or the file is deleted or overwritten.
- **Cause:** A cost of [another fix](core-paused-holder-loses-intact-block.md): backfill waits, because the
  node may only be paused and has the only intact block.
- **Fix:** None built. The shard would have to become protected while it keeps the fallback copy for that
  block.
- **Test:** `ExpectedFailureTest.ShardWithACorruptBlockIsReprotectedAfterASilentDeath`. The simulator restarts
  such a node.
- **Cost:** None.
