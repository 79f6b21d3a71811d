# A store of the value that an outdated mapped page already holds is dropped

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** every run: another node's bytes stay, although `msync` succeeds.
- **Cause:** `fuse_send_writepage` sends whole pages, and nothing records which bytes were stored. The same
  page results from disjoint slabs, which must merge.
- **Fix:** partial. [The other node's `close`](mount-sendfile-and-mappings-are-stale.md) refreshes the
  page, as does `fstat` or a lock before the store. Open for writes before that.
- **Test:** `tests/cluster/semantics/test_fuse_limits.py::test_store_of_the_value_in_an_outdated_page_is_written`; an
  expected failure.
- **Cost:** none.
- **Evidence:** Linux 6.12, `fs/fuse/file.c`: `fuse_page_mkwrite` sends no request and records no range.
