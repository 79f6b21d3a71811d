# `stat` of an intact file fails with `EIO` while another process shortens and reopens it

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 3 of 3 runs, within 36 calls.
- **Cause:** the page load that lowered the kernel's size failed when its handle was closed.
- **Fix:** the size is set by a lookup, which needs no handle.
- **Test:**
  `tests/cluster/page_cache/test_page_cache_races.py::test_reads_and_stats_succeed_while_the_file_is_reopened_and_truncated`;
  it also passed once on 9c08e0b, so it was not seen to fail without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
