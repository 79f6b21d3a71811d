# Without the preload library, a `writev` of over 256 buffers is not one append; before Linux 6.6, nor is a write after `F_SETFL`

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** 534 and 436 of 1,000 records from two nodes were torn.
- **Cause:** `fuse_direct_io` sends at most 256 pages a request, and `fuse_perform_write` ends one at a
  partial page. No request marks the end of a call.
- **Fix:** from Linux 6.6, `F_SETFL` is right, because all writes bypass the page cache.
- **Test:** `tests/cluster/test_fuse_limits.py::test_appends_of_two_nodes_are_whole`; an expected failure.
- **Cost:** none.
