# `ftruncate` and the readers of a file block each other for 10 s or more

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 3 of 3 runs, within 1 s. One read got `EIO`.
- **Cause:** a short READ waited for a lower size while the truncate waited for its page.
- **Fix:** a truncate replies with the true size. Also, the daemon keeps no model of the kernel's size. It
  measures it, and corrects it with a lookup that the kernel ignores after any concurrent change.
- **Test:**
  `tests/cluster/page_cache/test_page_cache_races.py::test_reads_and_stats_succeed_while_the_file_is_reopened_and_truncated`;
  it also passed once on 9c08e0b, so it was not seen to fail without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
