# A write that failed with `ENOSPC` stays readable on its node

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run. It also appeared in a later hole, and repeating it through a mapping stored nothing.
- **Cause:** the pages and their bases kept the refused bytes.
- **Fix:** a failed WRITE drops its pages, and makes the next `read` revalidate.
- **Test:** `tests/cluster/page_cache/test_page_cache_faults.py::test_refused_write_leaves_no_cached_bytes`; it also
  passed once on 9c08e0b, so it was not seen to fail without the fix. The tester used Linux 7.3, and this run
  6.18.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
