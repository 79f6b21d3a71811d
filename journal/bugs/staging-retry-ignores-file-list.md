# `--retry` of an interrupted `--files-from` copied the whole tree

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Archive files that were never listed were replaced, with exit code 0 (2 of 2 runs).
- **Cause:** The interruption was recorded as a failure of `.`.
- **Fix:** Each selected path of an unfinished part gets a failed line.
- **Test:** `tests/cluster/staging/test_staging_options.py::test_retry_of_an_interrupted_file_list_copies_only_that_list`;
  it fails without the fix.
- **Cost:** the files of such a part that were copied are listed as failed too.
