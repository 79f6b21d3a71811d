# Teardown deleted logs that were in `--state-dir` before the store

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In every run.
- **Cause:** `open_log` listed the path for removal although it existed.
- **Fix:** It lists only a log that it creates.
- **Test:**
  `tests/cluster/lifecycle/test_lifecycle_discovery.py::test_teardown_keeps_an_earlier_log_in_the_state_directory`; seen
  to fail without the fix.
- **Cost:** None known; not measured.
