# A hole that was punched beyond the end erases another node's later write

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run.
- **Cause:** the kernel zeroed its outdated mapped page, and the merge took the zeros for stores.
- **Fix:** `fallocate` drops the pages of its whole range before it replies.
- **Test:** `tests/cluster/page_cache/test_page_cache.py::test_hole_beyond_the_end_keeps_a_later_write`; seen to fail
  without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
