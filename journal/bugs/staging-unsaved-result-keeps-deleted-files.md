# `recover` brings back what a dead node had saved, while some result is open or cannot be saved

State: fixed

- **Found by:** a developer (a model).
- **Symptom:** However long ago the job deleted them, that node's files return while some result cannot be saved. While
  a result is open, so do its directories, empty, and its files that had the last component of the open file's path.
- **Cause:** [The removal of an evicted node's precopies](staging-open-result-keeps-deleted-files.md) ran only after passes
  without a failure, compared names instead of paths, and did not cover directories.
- **Fix:** A pass returns the inode and the path of every file and directory that it has not saved, whatever the cause.
  The leader derives each record's final path from the directory journals. After each round it also removes the empty
  hidden directories that only evicted writers have recorded.
- **Test:** `RecoveryOmitsDeletedDirectoriesAndFilesWithTheNameOfAnOpenFile` and
  `RecoveryOmitsDeletedFilesWhileAnotherResultCannotBeSaved` in `tests/unit/staging/evicted_precopies_test.cc`.
- **Cost:** After such an eviction the leader reads the directory journals in each round, until none of those directories remains.
