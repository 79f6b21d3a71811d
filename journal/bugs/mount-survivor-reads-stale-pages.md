# The last node reads the bytes from before an acknowledged write of the crashed node

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run with two nodes.
- **Cause:** a sole survivor cannot give the inode a new version, so the pages counted as current.
- **Fix:** a change of the sync count or of the presence of writers also outdates the pages, and no change is
  taken for a local one.
- **Test:**
  `tests/cluster/page_cache/test_page_cache_faults.py::test_last_node_reads_the_last_write_of_the_crashed_node`; seen to
  fail without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
