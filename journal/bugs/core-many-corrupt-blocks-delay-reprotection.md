# A shard with over 4,096 corrupt blocks keeps one copy while its other holder is silent

State: open

- **Found by:** a developer (a model), with [the fix for fewer blocks](core-corrupt-block-delays-reprotection.md).
- **Symptom:** The shard is not re-protected until that holder returns or is restarted. So it is with an unreadable block.
- **Cause:** Each corrupt block needs a record for its deferred repair, and a shard has at most 4,096 of them
  (`kMaxRecordCount` in `src/replication/recovery/deferred_repairs.cc`). Without one, backfill waits: the silent node may only be
  paused, and has the only intact block.
- **Fix:** None; no further attempt was made.
- **Test:** `ShardWithOver4096CorruptBlocksIsReprotectedAfterASilentDeath` in `tests/unit/replication/read_repair_test.cc`,
  expected to fail. With 4,096 blocks the shard is re-protected. The unreadable block has no test.
- **Cost:** None.
