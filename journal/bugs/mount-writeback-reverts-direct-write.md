# A writeback reverts an `O_DIRECT` write to other bytes of the page

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** on one node, in every run within about 8,000 writes.
- **Cause:** the write counted as cached, so it changed the base but not the page.
- **Fix:** a WRITE that names a lock owner is direct. It leaves the base alone, and its pages are dropped
  before the reply.
- **Test:**
  `tests/cluster/page_cache/test_page_cache_races.py::test_writeback_keeps_direct_writes_to_other_bytes_of_its_page`; it
  also passed once on 9c08e0b, so it was not seen to fail without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
