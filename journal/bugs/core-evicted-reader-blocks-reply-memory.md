# An evicted node's reads over a bad link stalled the healthy nodes for a minute

State: fixed

- **Found by:** CI, in `test_crash_while_a_link_is_degraded[mtu_mismatch]`, which failed in 6 of 106 repetitions.
- **Symptom:** A node that drops large inbound packets was evicted, and another node crashed. The healthy nodes
  then stalled for 47 to 58 s, until the evicted node's reads reached `--io-timeout`.
- **Cause:** The evicted node could not receive the new view, but its small read requests still arrived and were
  served. Each reply held the server's reply memory until its connection timed out, and was then requested again.
  That pool is first in, first out, so the members' reads and the promotions of the crashed node's shards waited.
- **Fix:** `ReplicaSet::acquire_reply_memory` refuses a reader that is not a member, for primaries and backups.
- **Test:** `BackupReadsTest.NeitherCopySendsDataToAnEvictedNode` in `tests/unit/fs`. With six more readers on the
  faulty node, the cluster test stalled for 57 s in 3 of 6 runs without the fix, and took 10 to 13 s in all 24
  with it.
- **Cost:** A node that returns from an eviction reads other nodes' data only once it has rejoined.
- **Failed attempts:** More workers of the `cold` mix on the faulty node did not show it (12 runs).
