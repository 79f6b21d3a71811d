# A checkpoint that was only opened with `O_TRUNC` counted as closed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** If the process had locked that file before, the archive's checkpoint became empty, in every run.
- **Cause:** The library truncated through one handle, opened a real descriptor and closed the first handle, which
  counted as a sync.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `tests/cluster/staging/test_killed_writers.py::test_only_files_of_killed_writers_are_partial`. Its case is
  `emptied_after_lock`.
- **Cost:** See that entry.
