# A retry with a full `$TMPDIR` forgot earlier failures

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `mayfly run` exited with 0 and discarded a failed file (3 of 3 runs).
- **Cause:** If the records of a pass could not be read, its counts replaced those of all passes.
- **Fix:** The earlier records and counts stay. See also [the hidden
  failures](staging-full-tmpdir-hides-failures.md).
- **Test:** `tests/cluster/staging/test_archive_faults.py::test_failure_survives_a_retry_with_a_full_temporary_directory`;
  it fails without the fix.
- **Cost:** none.
