# A job fails although it has handled a writeback's error from `close` and removed the file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** exit code 125 with a complete, verified result. An `msync` or `fsync` before the `close` avoided it.
- **Cause:** [the fix for a wrong result with exit code 0](mount-removal-hides-failed-writeback.md), which was worse.
  The writer's node knew neither whether the program had checked `close`, nor whether any node had read the file.
- **Fix:** [the inode records a read of the damaged file](mount-crash-forgets-refused-stores.md). Without one, a removal
  or a truncate to 0 ends the failure.
- **Test:** `tests/cluster/staging/test_damaged_files.py::test_error_of_a_close_fails_the_job_only_after_a_read`.
- **Cost:** any read counts, also a page fault of the writer after a background writeback has failed: Linux does not tell
  whether the fault is for a load or a store.
- **Failed attempts:** counting only reads of the failed ranges was rejected without a trial. Each failed writeback would
  recall the file from all its writers.
