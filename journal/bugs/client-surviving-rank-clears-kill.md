# A surviving preloaded rank cleared the mark of a killed one

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** If it forked after the death, the shared file was staged out without a warning.
- **Cause:** Replacing its placeholder counted as an open after the death.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `tests/cluster/staging/test_killed_writers.py::test_only_files_of_killed_writers_are_partial`. Its case is
  `forking_survivor`.
- **Cost:** See that entry.
