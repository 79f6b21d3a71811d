# One listing of long keys takes a daemon above --memory

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 1,000 paths of 3,500 bytes: a peak of 83 to 85 MiB with `--memory 64M`.
- **Cause:** A page was charged 1 KiB for each key, whatever its length.
- **Fix:** A page ends after 256 KiB of keys, as S3 permits.
- **Test:** `tests/cluster/s3/test_s3_files.py::test_long_paths_are_readable_and_fill_smaller_pages`, which
  failed without the fix.
- **Cost:** Keys of over 262 bytes on average need more pages.
- **Failed attempts:** None.
