# A commit lacks a closed file that a dead writer has extended without `O_APPEND`

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** A file was closed with data after the last cut. A process wrote at its end without `O_APPEND`, and was
  killed. The next marker is committed without the file.
- **Cause:** The inode records `closed_size` only for appends, so `find_new_files` takes the file for new.
- **Fix:** None has been tried. The size at the last close [does not prove](checkpoint-dead-appender-drops-file.md) that
  a shared file was complete.
- **Test:** `CommitHasAClosedFileThatAKilledWriterHasExtended` in `tests/staging/expected_failures_test.cc`, expected to
  fail.
- **Cost:** None.
