# `open` gives `EIO` with more files open for both writing and reading than the daemon may have descriptors

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 3 of 3 runs with over 4,096 files.
- **Cause:** the daemon held a descriptor of each such file to end its parallel writes.
- **Fix:** parallel writes and those descriptors are gone.
- **Test:**
  `tests/cluster/page_cache/test_page_cache_faults.py::test_node_opens_more_files_than_its_daemon_has_descriptors`; seen
  to fail without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
