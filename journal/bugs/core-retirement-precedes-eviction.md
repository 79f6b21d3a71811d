# A retirement withdrew the last live copies of a silently dead domain's shards

State: fixed

- **Found by:** the simulator, in seed 77064.
- **Symptom:** A domain dies silently. Before its eviction, the other holder of its shards reports a failed disk and is retired. The shards wait for ever.
- **Cause:** The view still showed two copies, so it withdrew the live one and chose new backups among the dead.
- **Fix:** The leader retires a node only once every member has asked for a renewal since the retirement became due, or is evicted.
- **Test:** `DomainLossTest.FailedDiskBesideASilentDomainLeavesEveryShardACopy` in `tests/unit/replication`, which fails with the planted bug
  `retirement_precedes_eviction`.
- **Cost:** A retirement takes up to a quarter of a lease longer, and waits for the eviction of a silent node.
- **Remains:** A domain that dies after those renewals is a crash during re-protection.
