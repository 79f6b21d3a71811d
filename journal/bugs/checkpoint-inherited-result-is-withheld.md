# A closed result whose descriptor an idle child has inherited is not published by a restart

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** The resumed job lacks it, and verifies with a warning that names the copy in `.mayfly-partial` (2 of
  2 runs).
- **Cause:** The store cannot tell an idle child from one that will still write.
- **Fix:** None.
- **Test:** `tests/cluster/test_checkpoint_limits.py::test_restart_publishes_a_result_that_an_idle_child_has_open`,
  expected to fail.
- **Cost:** None.
- **Failed attempts:** Two fixes were considered, and not built. Trusting the opener's close publishes half files of
  `exec 3>out`. Failing the report also fails every program whose temporary file was open at a commit.
