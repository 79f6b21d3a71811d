# After a pause in a store of two, a new `open` misses the other node's closed write

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run.
- **Cause:** a sole survivor reports no writers, so the other node's later writes counted as local.
- **Fix:** a change of the sync count or of the presence of writers also outdates the pages, and no change is
  taken for a local one.
- **Test:**
  `tests/cluster/page_cache/test_page_cache_faults.py::test_open_sees_a_close_that_follows_a_pause_of_the_other_node`;
  seen to fail without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
