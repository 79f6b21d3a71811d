# With a full `$TMPDIR`, a failed stage-out named no file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** No `failed:` line, wrong counts, and no report (2 of 2 runs).
- **Cause:** The records existed only in a temporary file, whose error was ignored.
- **Fix:** Records that the file does not take stay in memory. The file is created with `O_TMPFILE` where that
  works, so a kill leaves no name.
- **Test:** `tests/cluster/staging/test_archive_faults.py::test_full_temporary_directory_hides_no_failure`; it fails without
  the fix.
- **Cost:** memory of about each path's length plus 25 bytes while `$TMPDIR` is full.
