# A commit lacks a closed or committed file whose appender has died

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A committed file's directory was renamed, or an uncommitted file was closed. A process then opened the
  file for appends and was killed. The next marker was committed without the file, which deleted the committed copy.
- **Cause:** `MarkerPolicy` took a dead writer's file for new if the last commit lacked its path.
- **Fix:** A file is new only if it extends neither the contents that its inode has in the previous cut, nor closed
  contents. For the latter, the inode records its size at the first append after a close or sync, and at the death of
  an `O_APPEND` writer that has not written. A dead writer's overwrite of a committed inode prevents commits under any
  name.
- **Test:** `DeadWriterTest` in `tests/unit/staging/declared_marker_test.cc`;
  `tests/cluster/checkpoint/test_checkpoint_limits.py::test_closed_files_are_committed_after_the_death_of_an_appender`.
- **Cost:** Two more fields in an inode, and one in `AttributeChange`. Such a file is committed with the dead writer's
  appends, [as a log is](checkpoint-torn-append-is-committed.md). A later fix covers [writes without
  `O_APPEND`](checkpoint-dead-writer-drops-extended-file.md).
- **Failed attempts:** `sync_count != 0` was rejected without a trial: a shell closes a duplicate of each new file's
  descriptor, and `MPI_File_open` creates and closes the file before the ranks write it. So was the size at the last
  close: one rank may close a shared file that another has half written.
