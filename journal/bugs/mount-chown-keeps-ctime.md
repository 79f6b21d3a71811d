# A successful `chown` does not change the ctime

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run.
- **Cause:** a SETATTR with only an owner was answered without a change.
- **Fix:** it is stored as an empty change.
- **Test:** `tests/cluster/page_cache/test_page_cache.py::test_chown_to_the_same_owner_changes_the_ctime`; seen to fail
  without the fix.
- **Cost:** none.
