# Without a declared marker, a commit lacks a renamed or reopened file that is being extended

State: fixed

- **Found by:** a review of the code (a model), after [the same mistake with a
  marker](checkpoint-dead-appender-drops-file.md).
- **Symptom:** A committed file was renamed, or an uncommitted one was closed, and then had unsynced appends during a
  generation. The commit lacked it, and deleted the old name.
- **Cause:** `CheckpointScan::select_extended_files` looked for the earlier version under the same path only.
- **Fix:** It also selects a grown inode that the commit has under another path, and a file with `O_APPEND` writes after
  a close.
- **Test:** `ExtendedFileIsCommittedUnderAPathThatTheLastCommitLacks` in `tests/unit/staging/unclean_commit_test.cc`.
- **Cost:** Such a commit needs a cut.
- **Failed attempts:** The first fix committed a renamed file that a dead writer had overwritten and extended, and still
  dropped one that was being overwritten. An independent tester (a model) found both. Such a file now keeps its committed
  version under its old name (`RenamedFileThatIsBeingOverwrittenKeepsItsCommittedVersion`). If another file has
  taken that name, it has [its new one](checkpoint-reused-name-drops-renamed-file.md).
