# A promotion replicated corrupt blocks over an intact copy on a retired node

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** One disk returned wrong bytes, and the other holder was retired with readable copies. 6 of 400
  MiB gave `EIO` for good.
- **Cause:** A new primary replicates the range of its last write again. It left out unreadable ranges, but
  sent corrupt ones. In the new backup's overlay they superseded the intact fallback copy.
- **Fix:** A corrupt range is left out like an unreadable one. Backfill then takes it from the fallback copy.
- **Test:** `ReadRepairTest.PromotionDoesNotReplicateACorruptLastWrite` in `tests/unit/replication`. It failed
  without the fix.
- **Cost:** Such a shard opens 0.5 s later.
