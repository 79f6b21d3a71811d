# An acknowledged directory marker is removed by a concurrent PUT or DeleteBucket

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** PUT `a/b/` races with PUT `a` or DeleteBucket. Both succeed and the marker is gone, in 109 of
  600 rounds.
- **Cause:** The tree was searched for markers once, and its directories were then removed regardless.
- **Fix:** The directory's own shard refuses the removal if the inode has an annotation, under the latch that
  also orders the annotation.
- **Test:** `tests/cluster/s3/test_s3_races.py::test_acknowledged_marker_is_not_removed_as_empty`, which failed
  without the fix.
- **Cost:** `RemoveEntry`, its intent and `FreeDirectory` have a new field.
- **Failed attempts:** None.
