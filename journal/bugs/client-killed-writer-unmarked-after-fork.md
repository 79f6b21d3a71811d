# A killed writer's half file had no warning if it had synced and then forked

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In every run.
- **Cause:** Replacing the placeholder dropped the record of the sync.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `tests/cluster/staging/test_killed_writers.py::test_only_files_of_killed_writers_are_partial`. Its case is
  `synced_before_fork`, from an earlier commit that had fixed this trigger.
- **Cost:** See that entry.
