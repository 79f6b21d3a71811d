# `mayfly run` and `down` exited with 0 although a paused node kept its daemon, mount and data

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In every run.
- **Cause:** Silent ranks were only printed.
- **Fix:** The teardown fails if a silent supervisor's port still accepts connections. A host that does not
  answer at all may have lost power, which must not fail a job, so it is only named.
- **Test:**
  `tests/cluster/lifecycle/test_lifecycle_teardown.py::test_down_fails_if_a_paused_daemon_remains_on_another_host`; seen
  to fail without the fix.
- **Cost:** One more second in a teardown with a silent node.
