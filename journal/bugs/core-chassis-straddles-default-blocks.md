# A chassis that spans two default failure domains can get both copies of a shard

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** Without Slurm's topology the domains are eight blocks, and at 1,000 nodes 6 of their 7 boundaries split a
  chassis of four. After one node's re-protection, that chassis's loss loses shards: 5 to 12 of them with nine local
  daemons, for six of seven first victims. A switch with over 32 of 256 ranks needs no earlier fault.
- **Cause:** The first view pairs ranks that are at least a block apart. `BackupSelector::find_conflict` knows only the
  domains.
- **Fix:** In part. New backups and migrations avoid ranks within one block's length of the other holder, unless only those have space.
  Copy counts stay within 3% of the mean after five domain losses of 256 nodes, as before.
- **Remains:** Below 85 nodes, the first view rotates the backups within a block to reach more peers, and so pairs adjacent ranks.
  A switch that is larger than a block is not covered either. `--failure-domain` names the real domains.
- **Test:** `FailureDomainsTest.ChassisThatSpansTwoDomainsGetsNoShardTwice` in `tests/unit/placement`,
  `DomainLossTest.RejoinedNodeGetsNoBackupOfItsNeighborInAnotherDomain` in `tests/unit/replication`, and
  `test_store_survives_a_chassis_across_two_default_blocks` in `tests/cluster/faults`. For the rest,
  `ExpectedFailureTest.FirstViewOfASmallStoreSeparatesNeighbors` in `tests/unit/placement`.
- **Cost:** A node's re-protection has up to an eighth fewer targets.
