# A store of the value that an outdated mapped page already held was dropped, even after the other node's sync

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run: another node's bytes stayed, although `msync` succeeded.
- **Cause:** `fuse_send_writepage` sends whole pages, and nothing records which bytes were stored. The same
  page results from disjoint slabs, which must merge.
- **Fix:** [every sync of the other node](mount-sendfile-and-mappings-are-stale.md) drops the outdated page before it returns.
  Before that sync the two changes are unordered, and the other node's may win: `docs/semantics.md` states that limit.
- **Test:** `test_store_of_the_value_before_another_nodes_sync_is_written` in `tests/cluster/semantics/test_sync_visibility.py`.
  `tests/cluster/semantics/test_fuse_limits.py::test_store_of_the_value_in_an_outdated_page_is_written`, an expected failure,
  shows the limit.
- **Cost:** none of its own.
- **Evidence:** Linux 6.12, `fs/fuse/file.c`: `fuse_page_mkwrite` sends no request and records no range.
