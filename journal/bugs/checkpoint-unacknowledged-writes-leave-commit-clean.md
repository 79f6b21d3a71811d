# A commit is clean although a synced file has later stores or `--write-behind` writes

State: open

- **Found by:** an independent tester (a model), in 1 of 48 runs of a random program with unsynced files.
- **Symptom:** A program keeps a file open, syncs it, changes it through a mapping or with `--write-behind`, and
  declares without another sync. The commit has the new marker and the file's old bytes, and is clean, so the restart
  exits with 0 instead of 122. The missing writes were not acknowledged. a7073a0 commits the same bytes.
- **Cause:** The `fsync` clears `TrackedHandle::is_unwritten`, and the later changes are still in the page cache or in
  the write-behind buffer, which both lie above `WatchingFileSystem`.
- **Fix:** None yet. `ConfirmLock` could list the files with buffered writes. The daemon does not know which mapped pages
  are dirty.
- **Test:**
  `tests/cluster/checkpoint/test_checkpoint_contract.py::test_file_with_stores_after_its_sync_is_unclosed`, expected to
  fail.
- **Cost:** None.
