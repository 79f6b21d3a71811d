# A killed writer's torn appends are committed

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** A part was closed with data, and a process that appended to it was killed. The next marker commits the
  part under its final name, with those appends.
- **Cause:** Since [the fix for dropped files](checkpoint-dead-appender-drops-file.md), `MarkerPolicy` takes such a part
  for a log.
- **Fix:** Each node tracks the range that a file's only writable handle has written at its end since the last close or
  sync (`TailTracker`). The mark of a killed writer stores it in the inode. While the file ends with that range, cuts end
  it before the range, also those that amend a marker's. A log that a marker has found open with some of those bytes
  keeps all of them.
- **Test:** `DeadWriterTest`, `TornAppendAfterTheLastMarkerIsNotCommitted` and
  `DeathOfAnAppenderTakesNoLineOfAnotherWriter` in `tests/staging/declared_marker_test.cc`;
  `tests/cluster/test_checkpoint_limits.py::test_commit_lacks_only_the_unsynced_extension_of_a_killed_writer`.
- **Cost:** A log whose writer is killed before any marker has found it open loses its unsynced lines in the commit. The
  partial directory has them. [Other dead writers' bytes](checkpoint-dead-node-appends-are-committed.md) stay.
- **Failed attempts:** Ending the file at the inode's `size_before_appends` was rejected without a trial: it would drop
  the lines that another writer has appended and closed since.
