# A job fails although it has handled a writeback's error from `close` and removed the file

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** exit code 125 with a complete, verified result. An `msync` or `fsync` before the `close` avoids it.
- **Cause:** [the fix for a wrong result with exit code 0](mount-removal-hides-failed-writeback.md), which was worse.
  The writer's node knows neither whether the program has checked `close`, nor whether any node has read the file.
- **Fix:** none; it was not tried. The inode would have to record a read of the damaged file.
- **Test:** `tests/cluster/test_damaged_files.py::test_job_succeeds_after_handling_the_error_of_a_close`; an expected
  failure.
- **Cost:** none.
