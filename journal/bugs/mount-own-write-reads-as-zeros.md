# After `ftruncate`, a node reads zeros for its own synced write

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** while another process polls `stat`: 4 of 4 runs, within 275 to 3,945 rounds.
- **Cause:** lowering the kernel's size reloaded the last page while a WRITE for it was not yet stored.
- **Fix:** a truncate replies with the true size. Also, from Linux 6.6, writes bypass the page cache. On older
  kernels, a WRITE that follows a READ of its page retrieves that page, and drops it before the reply if it
  lacks the bytes.
- **Test:** `tests/cluster/page_cache/test_page_cache_races.py::test_own_write_is_visible_after_a_truncate`; it also
  passed once on 9c08e0b, so it was not seen to fail without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
