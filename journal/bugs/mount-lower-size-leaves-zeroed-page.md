# A store into a mapped header overwrites another node's append with zeros after a truncate

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run of a sequence with a remote truncate, a read beyond the end and a local `ftruncate`.
  It came in with [the page cache correction](../page-cache-correction.md).
- **Cause:** lowering the size for a short READ made the kernel zero the rest of a page that kept its base.
- **Fix:** zeros in those bytes are no stores, and the page is dropped.
- **Test:** `tests/cluster/page_cache/test_page_cache.py::test_writeback_ignores_the_zeros_that_a_lower_size_has_left`;
  seen to fail without the fix.
- **Cost:** none.
