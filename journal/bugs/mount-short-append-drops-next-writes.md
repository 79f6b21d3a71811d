# After a short `writev` on `O_APPEND`, the thread's next writes were dropped

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run, if a later buffer of the call was unreadable. It was a regression of [the joining of
  appends](mount-split-appends-are-torn.md).
- **Cause:** `/proc/TID/mem` ignores page protections, so the daemon appended the whole call, and took the next
  writes for its remaining requests.
- **Fix:** it reads the buffers with `process_vm_readv`, which respects them, and checks that each remaining
  request belongs to the same call.
- **Test:** `tests/cluster/page_cache/test_write_calls.py::test_writes_after_a_short_append_are_stored`.
- **Cost:** one inspection for each further request of an append.
