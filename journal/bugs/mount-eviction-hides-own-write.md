# A new `open` on the writer's node reads old bytes after `write`, `fsync` and `close`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** while a scan exceeds the page records: every run, within about 3,000 writes.
- **Cause:** an eviction dropped a page whose WRITE was in flight, and a READ fetched the old bytes.
- **Fix:** from Linux 6.6, writes bypass the page cache. On older kernels, a WRITE that follows a READ of its
  page retrieves that page, and drops it before the reply if it lacks the bytes.
- **Test:**
  `tests/cluster/page_cache/test_page_cache_races.py::test_own_write_is_visible_while_a_scan_evicts_page_records`; it
  also passed once on 9c08e0b, so it was not seen to fail without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
- **Failed attempts:** keeping the old base after any invalidation, and waiting 20 ms for the page to be
  dropped. On Linux 6.1 under emulation a later store met that base.
