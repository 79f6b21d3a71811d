# A commit lacks a closed file that a dead writer has extended without `O_APPEND`

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** A file was closed with data after the last cut. A process wrote at its end without `O_APPEND`, and was
  killed. The next marker is committed without the file.
- **Cause:** The inode records `closed_size` only for appends, so `find_new_files` takes the file for new.
- **Fix:** Each node tracks whether a file's only writable handle has written contiguously at its end (`TailTracker`).
  The mark of a killed writer stores that range in the inode, and the file then counts as appended to.
  For all other writes, the inode records whether the file had only synced data before them. Such a file is
  never left out: the generation of the death is skipped, and later ones have the file as it is. A committed log with an
  overwritten header, which was deleted from the archive in the same way, is committed at once.
- **Test:** `DeadWriterTest` and `ClosedFileThatADeadNodeHasExtendedIsNeverLeftOut` in
  `tests/unit/staging/declared_marker_test.cc`; `ClosedFileOfAKilledWriterIsNotLeftOut` in
  `tests/unit/staging/checkpoint_order_test.cc`.
- **Cost:** Three more bytes in each inode, and the skipped generation.
- **Failed attempts:** Refusing all commits while such a file stands was rejected without a trial: a job that restarts
  its ranks and leaves the torn generation behind would never get another.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
