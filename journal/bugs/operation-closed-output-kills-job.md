# A closed pipe for the output of `mayfly run` killed COMMAND inside its grace period

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With `mayfly run 2>&1 | tee`, Ctrl-C ended `tee`, the next message killed `run`, and the
  monitor killed COMMAND, in every run.
- **Cause:** `SIGPIPE` was ignored only after COMMAND had ended.
- **Fix:** It is [blocked from the start](operation-file-size-limit-kills-daemons.md), and messages no longer
  throw on a write error.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_limits.py::test_sigpipe_does_not_kill_run`; seen to fail without the
  fix.
- **Cost:** None known; not measured.
