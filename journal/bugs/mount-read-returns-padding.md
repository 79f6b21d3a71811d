# A `read` that overlaps an extension or a truncate returns zeros that nobody wrote

State: fixed

- **Found by:** an independent tester (a model), and CI.
- **Symptom:** 14 of 17,987 reads through `O_RDONLY` during another node's rewrites; up to 880 KB with
  `O_RDWR`. The concurrent differential test failed in 1 of 36 runs.
- **Cause:** a cached `read` takes its pages and the size at different times, and the daemon can change
  neither atomically.
- **Fix:** from Linux 6.6, `read` bypasses the page cache. [A part stays
  open](mount-cached-read-returns-padding.md) on older kernels. The promise checker now accepts zeros only
  beside a write that failed or may have been evicted.
- **Test:** `tests/cluster/page_cache/test_page_cache_races.py::test_reader_gets_no_zeros_during_remote_rewrites`; it
  also passed once on 9c08e0b, so it was not seen to fail without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
