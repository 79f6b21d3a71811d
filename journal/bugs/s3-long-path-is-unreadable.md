# A listed path of 3,013 bytes of non-ASCII text cannot be read

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** GET gives RequestHeaderSectionTooLarge.
- **Cause:** The limit of 8 KiB covered the percent-encoded request line.
- **Fix:** The limit is 20 KiB.
- **Test:** `tests/cluster/s3/test_s3_files.py::test_long_paths_are_readable_and_fill_smaller_pages`, which
  failed without the fix.
- **Cost:** A connection can hold 12 KiB more.
- **Failed attempts:** None.
