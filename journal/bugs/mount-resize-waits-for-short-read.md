# `ftruncate` or `fallocate` and a page read block each other after another node's truncate

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** stalls of 10 to 30 s and `EIO`, in every run. It came in with [the page cache
  correction](../page-cache-correction.md).
- **Cause:** the READ waits, with its page locked, for a lower size, which the kernel ignores until the resize
  has got that page.
- **Fix:** after 200 ms beside a local resize, the READ returns its short page, or `EINTR` if it may serve a
  `read`.
- **Test:** `tests/cluster/page_cache/test_page_cache_races.py::test_page_reads_succeed_while_two_nodes_change_the_size`;
  seen to fail without the fix.
- **Cost:** `sendfile` and mappings can show padding in that race.
