# After a rolling restart, the store gave `ENOSPC` at 62% full

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Three of four nodes were restarted in turn.
- **Cause:** The fourth had become the primary of most shards, and only a node with a full disk handed
  primaries over.
- **Fix:** A node that is short of space also hands them over if it has more than one and a half times its
  share. Writers wait during handovers.
- **Test:** `RebalancerTest.RollingRestartKeepsTheCapacity` in `tests/unit/replication`. It failed without the fix.
- **Cost:** The status shows a few under-replicated shards during those handovers.
