# A nearly full store stayed degraded although a node had space

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Over 90% full, one node paused, another crashed, and the first returned. 5 to 11 shards kept
  one copy.
- **Cause:** The only node with space could not take those shards, and no migration could begin while a shard
  was syncing.
- **Fix:** After 10 s without a synced shard, a node without space for backfill migrates backups, and the
  target may use its reserve.
- **Test:** `ReprotectionSpaceTest.MigrationsMakeSpaceForStalledBackfill`. It failed without the fix.
- **Cost:** Not measured.
