# S3 requests remove symlinks, FIFOs and directories that are no objects

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** DELETE of a key whose HEAD gives 404 removes the entry. A refused DeleteBucket still removes
  empty directories. `If-None-Match: *` gives 412 for a symlink. Every run.
- **Cause:** Deletion and conditions ignored the entry's type, and the search before a tree's removal counted
  only objects.
- **Fix:** Conditions refer to regular files, at the entry's shard. A marker is deleted only if it exists. The
  search counts every entry that is no directory.
- **Test:** `tests/cluster/s3/test_s3_files.py::test_requests_leave_entries_that_are_no_objects`, which failed
  without the fix.
- **Cost:** None.
- **Failed attempts:** None.
