# In a shared `--log-dir`, the daemons appended to files that another user had planted

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** That user could read the logs.
- **Cause:** `open_log` checked neither owner nor mode.
- **Fix:** It refuses another user's file that its group or all users can write.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_access.py::test_log_that_another_user_has_planted_is_refused`; seen
  to fail without the fix.
- **Cost:** None known; not measured.
