# After a pause, a removed directory stays in a committed checkpoint

State: fixed

- **Found by:** an independent tester (a model), once.
- **Symptom:** The directory held only a hidden file. A restart would restore it as an empty directory.
- **Cause:** An evicted node can still create the copy that it had begun. The commit took the `ENOTEMPTY` of its `rmdir`
  for a file that is not the job's.
- **Fix:** The commit removes the checkpoint's hidden entries from that directory, and repeats the `rmdir`.
- **Test:** `CommitRemovesADirectoryInWhichAnEvictedNodeHasLeftACopy` in `tests/unit/staging/committed_results_test.cc`; it
  fails without the fix.
- **Cost:** None.
