# A disk that kept returning wrong bytes was never retired

State: fixed

- **Found by:** a review of the source (by a model).
- **Symptom:** Its shards counted as protected, and the crash of their other holder lost data.
- **Cause:** Only errors counted against a disk. Corrupt blocks were repaired, and written to the same disk
  again.
- **Fix:** After a checksum mismatch the node writes a page and reads it back. If that differs too, the disk
  has failed. Old blocks that have decayed retire nobody.
- **Test:** `DiskFaultRuleTest.DiskThatKeepsReturningWrongBytesIsRetired` in `tests/unit/replication`. It failed
  without the fix.
- **Cost:** A write and a read for each corrupt block.
