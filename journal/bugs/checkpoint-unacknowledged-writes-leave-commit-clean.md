# A commit is clean although a synced file has later stores or `--write-behind` writes

State: fixed

- **Found by:** an independent tester (a model), in 1 of 48 runs of a random program with unsynced files.
- **Symptom:** A program keeps a file open, syncs it, changes it through a mapping or with `--write-behind`, and
  declares without another sync. The commit has the new marker and the file's old bytes, and is clean, so the restart
  exits with 0 instead of 122. The missing writes were not acknowledged. a7073a0 commits the same bytes.
- **Cause:** The later changes are in the page cache or in the write-behind buffer, which both lie above
  `WatchingFileSystem`. The buffer starts a file's first write at once, so it hides only what a cut delays.
- **Fix:** A delayed write makes its file unclosed if it is a writeback, or if the store has `--write-behind`. For
  `ConfirmLock`, each node has its mount write back the synced files of the checkpoint that are still open. A changed
  page then arrives as a delayed write; an unchanged one sends none. A writeback that takes over 2 s counts as a change.
  The `fsync` or `rename` that completes a marker holds the kernel's inode lock, so that file's writeback does not take it.
- **Rejected:** A writeback before the lock misses the stores between it and a declaration that joins the round, and
  those while a marker is open. `cachestat` needs Linux 6.5, and counts pages that are dirty but unchanged.
- **Test:** `test_file_with_stores_after_its_sync_is_unclosed`, `test_mapped_file_is_clean_after_msync` and
  `test_file_with_buffered_writes_after_its_sync_is_unclosed` in `tests/cluster/checkpoint/test_checkpoint_contract.py`.
  Planted bug `cut_ignores_buffered_writes`.
- **Cost:** One local call for each such file and cut, and an `fdatasync` if the kernel has pages of it. A process that
  polls the marker, and at once changes a file that it has kept open in one of these two ways, can make the commit unclean.
