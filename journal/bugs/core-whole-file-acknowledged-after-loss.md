# A retried `CreateWholeFile` succeeded although a merge had invalidated its data

State: fixed

- **Found by:** a review of the source (by a model).
- **Symptom:** A small staged-in file reached only a backup whose disk then failed reads; the primary paused,
  and the backup crashed. The retry got the stored success, and the file gave `EIO`.
- **Cause:** Only requests that name their range were checked before a stored reply. This one learns its file
  id from the primary.
- **Fix:** `find_created_range` gives the range of the file that has the name, and the same check applies.
- **Test:** `ReadRepairTest.WholeFileWhoseDataAMergeInvalidatedIsNotAcknowledged` in `tests/unit/replication`. It
  failed without the fix.
- **Cost:** One lookup in a retry.
