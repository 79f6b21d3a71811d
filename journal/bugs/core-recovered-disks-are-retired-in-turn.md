# After a hang of all disks, the last two storage members were retired although their disks had recovered

State: fixed

- **Found by:** following a lead of an independent tester (a model): the disks of 4 nodes were frozen for 100 s.
- **Symptom:** 30 s after the thaw, the two retired nodes returned and the other two were retired. All data moved
  again, and 30 s later 37 shards still had one copy and writers got `ENOSPC`.
- **Cause:** Every disk counted as failed until its 30th good probe. The first reinstatement allowed the leader to
  retire a node that was a probe behind.
- **Fix:** A node that could not be retired needs half as many probes. In the same run, all nodes were then ready,
  with two copies of everything, 40 s after the thaw.
- **Test:** `DiskFaultRuleTest.RecoveryFromAHangOfAllDisksRetiresNoFurtherNode` in `tests/unit/replication`. It failed
  without the fix.
- **Cost:** The failed disk of one of the last two storage members counts as healthy after 15 good probes, not 30.
