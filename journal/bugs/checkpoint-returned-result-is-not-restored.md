# A result that returns with its size and mtime is never restored again

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After `gzip f; gunzip f.gz`, or a move and its reversal in the next attempt, later attempts find the file under no name.
- **Cause:** The removal record names the path, size and mtime, and so matched the file that was published again.
- **Fix:** The final stage-out and the recovery erase the record of a version that they publish.
- **Test:** `tests/cluster/checkpoint/test_restored_results.py::test_result_that_returns_with_its_size_and_mtime_is_restored`.
- **Cost:** Two failing `unlink` calls in the archive for each file that a resumed job stages out.
- **Failed attempts:** Erasing it at the rename alone needs the very inode that was restored. A ctime in the record would bring all
  removed results back after a copy of the archive.
