# A job succeeds with a result that was copied from a mapping whose writeback had failed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 2 of 2 runs. One step filled a `numpy.memmap` in a full store and exited without `flush`. The
  next copied its zeros and removed it, and the job exited with 0.
- **Cause:** Python ignores the error of that `close`, the file [stays
  readable](mount-failed-writeback-makes-file-unreadable.md), and its mark ended with its inode.
- **Fix:** the writer's node remembers a failed writeback until an `msync`, `fsync` or unlock has returned the
  error, and `mayfly run` fails for it. Reads still return the acknowledged bytes, and the copy is staged out.
  [The inode now has that record](mount-crash-forgets-refused-stores.md).
- **Test:**
  `tests/cluster/staging/test_damaged_files.py::test_removed_file_fails_the_job_if_no_sync_has_returned_its_error`; seen
  to fail without the fix.
- **Cost:** a job also fails if its program has handled the error of `close` alone, and has read the file.
