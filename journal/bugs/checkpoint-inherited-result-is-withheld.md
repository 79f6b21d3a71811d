# A closed result whose descriptor an idle child has inherited is not published by a restart

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** The resumed job lacks it, and [fails](checkpoint-withheld-result-counts-as-success.md) with a message
  that names the copy in `.mayfly-partial`. An empty result only gets a warning.
- **Cause:** The store cannot tell an idle child from one that will still write.
- **Fix:** None by default, because the store cannot tell this file from a half-written one. A start with a matching
  `--allow-unclosed` publishes all its bytes, also after a start that has failed.
- **Test:**
  `tests/cluster/checkpoint/test_checkpoint_limits.py::test_restart_publishes_a_result_that_an_idle_child_has_open`,
  expected to fail.
  `tests/cluster/checkpoint/test_unclosed_results.py::test_resumed_job_fails_until_the_pattern_publishes_the_result` has
  the pattern.
- **Cost:** None.
- **Failed attempts:** Two fixes were considered, and not built. Trusting the opener's close publishes half files of
  `exec 3>out`. Failing the report also fails every program whose temporary file was open at a commit.
  A third was built and reverted: the opener's `close` made a closed version if `/proc` showed only children that had not
  written, without a mapping or a standard stream. An independent tester (a model) let such a child write later. A restart
  then published the parent's header, or an empty file, as `ok`, even over a complete earlier result (5 of 5 runs).
  Withdrawing that version at the child's first write would leave this to every kill before that write.
  `test_restart_does_not_publish_a_result_that_a_child_will_write` guards against it.
