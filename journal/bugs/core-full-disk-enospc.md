# One disk filled early in a store that was 40% full, and applications got `ENOSPC`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With links on which a shard moves in 2 s, a write failed after 10 s.
- **Cause:** The node kept the reserve of its smaller capacity, and had to move that much before it accepted a
  byte. Migrations did not count as progress of the wait.
- **Fix:** While such a node is moving copies away, applications may use its reserve. A write goes on waiting
  while a copy is leaving one of its holders, up to the I/O timeout.
- **Test:** `DiskFaultRuleTest.FullDiskCausesNoErrorWhileItsShardsMoveSlowly` in `tests/unit/replication`. It
  failed without the fix.
- **Failed attempts:** at 12 Mbit/s, the migration now [gets the node evicted](core-saturated-link-evicts.md).
  Writes are then slow, but none failed. The tester's script therefore usually ends at its timeout of 170 s, since
  the writes share the links with the re-protection. With a longer timeout, 4 runs on a loaded machine took 191 to
  493 s, no write took over 9.8 s, and none gave an error.
- **Cost:** In a nearly full store, `ENOSPC` can come later than after 10 s.
