# An archive error that only `close` reports was ignored

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** On a file system that uploads at close, `EDQUOT` left a file of 0 bytes with an `ok` line and exit
  code 0, in every run.
- **Cause:** Archive files were closed by a destructor. The size that was read after the rename was not compared.
- **Fix:** `ArchiveFile::close_file` returns the error, and copies, journals, manifests and reports check it before
  their rename. The size after the close is compared too.
- **Test:** `tests/cluster/staging/test_staging.py::test_archive_that_returns_corrupt_bytes[close]`; it fails without the
  fix.
- **Cost:** none.
