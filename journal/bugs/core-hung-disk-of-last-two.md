# With two members, one hung disk made the healthy node fail reads and the stage-out

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After one write of a disk had hung for 30 s, the other node got `EIO`, although it had a copy
  of everything.
- **Cause:** The daemon stopped renewing its lease, so that it would be evicted. One of two members cannot be,
  and it still voted, so the other never became the sole survivor.
- **Fix:** A disk no longer affects the lease. While the writes of a failed disk hang, the store stops using
  it, as for a retired node: writers get `ENOSPC` once RAM is full, and reads use the other copy.
- **Test:** `DiskFaultRuleTest.HungDiskOfOneOfTwoNodesRefusesWritesAndKeepsFilesReadable` in
  `tests/unit/replication`. It failed without the fix.
- **Cost:** Not measured.
