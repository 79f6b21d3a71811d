# An `open` after the writer's `close` reads a short file during `utime` or `chmod`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** about 1 of 700 reads.
- **Cause:** the kernel applied the old size in the SETATTR reply after the reader's revalidation.
- **Fix:** a reply that the kernel cannot ignore follows a revalidation, and later updates wait until the
  kernel has applied it.
- **Test:**
  `tests/cluster/page_cache/test_page_cache_races.py::test_remote_records_are_readable_while_the_file_is_touched`; seen
  to fail without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
