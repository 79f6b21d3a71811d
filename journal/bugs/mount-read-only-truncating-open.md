# A descriptor with `O_RDONLY | O_TRUNC` reads end of file below another node's write

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run.
- **Cause:** its handle is writable, so its size left out unpublished writes.
- **Fix:** every readable descriptor measures the size.
- **Test:** `tests/cluster/page_cache/test_page_cache.py::test_read_only_descriptor_that_has_truncated_follows_writes`;
  seen to fail without the fix.
- **Cost:** none.
