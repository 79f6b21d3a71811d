# An overwrite survived its writer's crash, but the file kept its old mtime

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 2 of 2 runs, for an unclosed overwrite beyond chunk 0. rsync and make missed the change.
- **Cause:** such a write publishes its time only later, and the removal of an evicted writer set only the ctime.
- **Fix:** it also sets the mtime if the writer has unsynced writes of that kind. Setting the mtime drains such
  writers, which then register again before their next write. So a time that follows the last write, as with `cp -p`,
  survives the crash.
- **Test:** `CrashedOverwriteTest` in `tests/unit/fs/writeback_test.cc`.
- **Cost:** the mtime is that of the eviction, not of the write. `utime` of a file with such a writer takes one more round
  to the nodes that hold it. The inode record has a new field.
