# Where `/proc` hides the call, a `writev` of over 256 buffers is not one append; before Linux 6.6, nor is a write after `F_SETFL`

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** 534 and 436 of 1,000 records from two nodes were torn.
- **Cause:** `fuse_direct_io` sends at most 256 pages a request, and `fuse_perform_write` ends one at a
  partial page. No request marks the end of a call.
- **Fix:** partial. The first request appends the whole call from the caller's memory. Open where `/proc` hides
  the call.
- **Test:** `tests/cluster/page_cache/test_write_calls.py::test_appends_of_two_nodes_are_whole`, for the fix.
  `tests/cluster/page_cache/test_hidden_calls.py::test_hidden_appends_of_many_buffers_are_whole` is an expected failure.
- **Cost:** one inspection for each write; see [`RWF_APPEND`](mount-rwf-append-ignored.md).
- **Evidence:** `fs/fuse/file.c`: `fuse_direct_io` in Linux 6.12, `fuse_fill_write_pages` in 6.1.
