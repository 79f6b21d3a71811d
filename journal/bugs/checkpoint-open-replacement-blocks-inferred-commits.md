# Without a marker, an open file that has replaced a committed one prevents commits

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A new log was renamed over a committed one, and stayed open without a sync. No later generation was
  committed. `mayfly run` warns after 60 s.
- **Cause:** `CheckpointPolicy::find_unsynced_obstacle` passes over an unsynced file only if its inode has the committed
  contents.
- **Fix:** [The contract](../checkpoint-contract.md): the interval commits the state as unclean, and `--allow-unclosed`
  makes it clean.
- **Test:** `AllowedOpenFileIsCommittedAndThenNotCopiedAgain` in `tests/unit/staging/undeclared_commit_test.cc`.
- **Cost:** The user names the log.
- **Failed attempts:** The file was committed as a log once it had stayed open for 30 s and across two markers. That
  ended the stall, but also replaced a whole file by half of a slow worker's part, beside another worker's generations.
  The scans of both programs are equal. It would turn a stall with a warning into a silent loss, and was reverted;
  `HalfOfASlowPartDoesNotReplaceItsCommittedVersion` guards against it.
