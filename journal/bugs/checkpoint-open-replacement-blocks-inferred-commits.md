# Without a marker, an open file that has replaced a committed one prevents commits

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A new log was renamed over a committed one, and stayed open without a sync. No later generation was
  committed. `mayfly run` warns after 60 s.
- **Cause:** `CheckpointPolicy::find_unsynced_obstacle` passes over an unsynced file only if its inode has the committed
  contents.
- **Fix:** None. The old version beside a new generation is a state that never existed, and the current
  bytes may be half of a part.
- **Test:** `OpenFileThatHasReplacedACommittedOneBlocksNoInferredCommit` in `tests/unit/staging/checkpoint_order_test.cc`,
  expected to fail.
- **Cost:** None.
- **Failed attempts:** The file was committed as a log once it had stayed open for 30 s and across two markers. That
  ended the stall, but also replaced a whole file by half of a slow worker's part, beside another worker's generations.
  The scans of both programs are equal. It would turn a stall with a warning into a silent loss, and was reverted;
  `HalfOfASlowPartDoesNotReplaceItsCommittedVersion` guards against it.
