# The mark of a killed writer arrived after its retry, and made a closed result partial

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 1 to 9 of 300 files in 3 of 3 runs; now 0 of 300.
- **Cause:** The daemon noticed the death of a preloaded process only after it had been reaped.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `tests/cluster/staging/test_killed_writers.py::test_only_files_of_killed_writers_are_partial`. Its cases
  `truncated` and `rewritten` had this race.
- **Cost:** See that entry.
