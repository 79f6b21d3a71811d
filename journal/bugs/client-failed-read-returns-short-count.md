# A preloaded `read` that failed in part returned a short count, and no call reported the error

State: fixed

- **Found by:** CI, in `test_paused_nodes_resume_with_open_descriptors` on a loaded machine.
- **Symptom:** A `pread` of a whole file of 20,011 bytes spanned a pause in which a lock of its session was revoked. It returned
  without an error, and the checker called the contents torn. The history has no byte count, so the cause is inferred.
- **Cause:** The library copies cached blocks first, and requests the rest in pieces. After an error it returned the bytes so far.
  That passes for the end of the file, and the fence had ended before the next call.
- **Fix:** An error of any piece fails the whole `read`, also in the C API.
- **Test:** `test_preloaded_read_that_is_fenced_after_its_cached_part_is_not_short` in `tests/cluster/page_cache/test_page_cache_faults.py`;
  seen to fail without the fix.
- **Cost:** A large `read` no longer returns the part before an unreadable range. Smaller reads still get it.
