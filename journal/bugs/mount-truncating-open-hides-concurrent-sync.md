# An open with `O_TRUNC` hides a concurrent sync from mappings until its descriptor is used

State: open

- **Found by:** the fix of [the lasting form](mount-truncating-open-loses-later-sizes.md).
- **Symptom:** Another node's write and sync, or an `ftruncate`, follows the truncate in the store and precedes the return of the
  open. On the opener's node, mappings then fault and `sendfile` returns 0. That ends with the first write or close of the descriptor,
  with the next sync, `stat` or `read`, or after 250 ms if no reader has `O_RDWR`.
- **Cause:** The kernel sets its size to 0 after the reply to the open, and no request follows.
- **Fix:** None. Without `FUSE_ATOMIC_O_TRUNC` the truncate would be a SETATTR, at the cost of one more request for each such open
  (not tried).
- **Test:** `tests/cluster/page_cache/test_truncating_opens.py::test_kernel_has_the_size_when_the_truncating_open_returns`, expected
  to fail.
- **Cost:** None.
