# `fallocate` on a retired node gives `ENOSPC` if it samples a node whose disk has filled

State: fixed

- **Found by:** the simulator (seed 14966 of commit cbe1bf8). The cause is inferred from its trace, and the test
  reproduces it.
- **Symptom:** `ENOSPC` in a nearly empty store. `statfs` reported too little space in the same way.
- **Cause:** A node without a working disk extrapolates the free space from a random other node, whatever the state
  of that node's disk.
- **Fix:** It asks up to 8 nodes, until one is neither retired nor has a disk that filled early.
- **Test:** `DiskFaultRuleTest.RetiredNodeDoesNotAllocateFromTheSpaceOfAFullDisk` in `tests/unit/replication`.
- **Cost:** The reply to `GetApplicationSpace` has a new field.
