# `sendfile` returns old bytes after a `read` has returned the new ones

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run with `O_RDWR`. It came in with [the page cache
  correction](../page-cache-correction.md).
- **Cause:** a direct read did not revalidate.
- **Fix:** it does if the file has pages or has grown.
- **Test:** `tests/cluster/page_cache/test_page_cache.py::test_sendfile_is_as_current_as_the_preceding_read`; seen to
  fail without the fix.
- **Cost:** not measured.
