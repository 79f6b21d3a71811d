# After a pause, a split append was torn without an error

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A node was paused for 9.7 s while it appended with `writev` of 400 buffers. In 7 of 20 files, other records
  lay between the two parts of a call that had returned its full length. No release had this bug where calls are visible.
- **Cause:** The rest of a call was recognized by a kernel's size below its offset. But the daemon had raised that size
  during the call, as it does after another node's close.
- **Fix:** A request that has the turn and does not follow its predecessor in the file is inspected. It continues a call
  if it lacks the call's first bytes. The call then returns a short count, and the descriptor keeps `EIO`.
  [What remains](mount-rwf-append-misplaced.md) needs a hidden call, or a buffer that repeats its first bytes.
- **Test:** `test_split_append_is_short_after_a_change_between_its_requests` in
  `tests/cluster/page_cache/test_write_calls.py`.
