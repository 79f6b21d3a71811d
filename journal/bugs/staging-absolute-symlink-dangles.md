# An absolute symlink through the store's mount dangled after the job

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A resumed job found no `last` checkpoint, started from epoch 0 and overwrote the saved state. Both
  jobs exited with 0.
- **Cause:** Targets were copied verbatim, and each job has another mount path.
- **Fix:** Such a target becomes relative if it leads into the staged directory, or is part of a checkpoint.
- **Test:** `tests/cluster/staging/test_staging_paths.py::test_symlinks_through_the_mount_outlive_the_job`; it fails without
  the fix.
- **Cost:** `readlink` gives another text after a restore. The manifest field `store_size`.
