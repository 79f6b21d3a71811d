# After a pause, a node's writable mappings stay stale

State: fixed

- **Found by:** two independent testers (models).
- **Symptom:** 3 of 3 runs each, seconds after the rejoin. Later stores that equalled the stale bytes were lost.
- **Cause:** a close updates no evicted node, and only files without an `O_RDWR` descriptor are polled.
- **Fix:** a node revalidates each open file when it has restored its hold. Until then its mappings are stale: a
  process reads them without a request, even while its daemon is paused.
- **Test:** `tests/cluster/page_cache/test_page_cache_faults.py::test_mapping_sees_a_close_during_its_nodes_eviction`; seen
  to fail without the fix.
- **Cost:** a comparison of the mapped pages at each rejoin.
