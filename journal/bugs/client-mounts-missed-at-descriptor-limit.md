# After a first `open` at the descriptor limit, `flock` on a directory excluded only on its node

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** For the rest of that process's life.
- **Cause:** The library read the list of mounts once, even if it could not open it.
- **Fix:** It tries again after `EMFILE` or `ENFILE`.
- **Test:** `tests/cluster/preload/test_preload.py::test_first_open_at_the_descriptor_limit_keeps_directory_locks`. It
  failed without the fix.
- **Cost:** None.
