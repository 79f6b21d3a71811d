# A disk whose writes hung was not retired while its reads worked

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A frozen file system beside a reader of spilled data. All writers stalled for 30 s or got
  `EIO`, and the node was then evicted.
- **Cause:** Each completed operation reset the one counter of silence.
- **Fix:** Reads and writes have a counter each, and one operation that is outstanding for 20 s fails the
  disk. Only stalled reads make a read use the other copy. The longest call then took 3.3 s.
- **Test:** `DiskFaultRuleTest.HungWritesCountWhileReadsComplete` in `tests/unit/replication`. It failed without
  the fix.
- **Cost:** Not measured.
