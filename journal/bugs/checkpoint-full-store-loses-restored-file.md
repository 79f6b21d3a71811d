# In a full store, a commit replaced the only copy of a restored file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A restored file that the job had moved aside gave `EIO` for good (3 of 3 runs).
- **Cause:** The writer read a byte of each chunk, and took that for the import. A full store serves such reads from
  the archive.
- **Fix:** The commit fails, with a warning, and is repeated until the inode has been imported or freed.
- **Test:**
  `tests/cluster/checkpoint/test_checkpoint_restarts.py::test_commit_in_a_full_store_keeps_the_source_of_a_restored_file`; seen
  to fail without the fix.
- **Cost:** No commit while the store is full and the job has such a file.
