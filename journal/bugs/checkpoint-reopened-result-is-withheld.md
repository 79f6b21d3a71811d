# A closed result that a dead node had reopened before its first precopy is not published by a restart

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** The resumed job lacks it, and [fails](checkpoint-withheld-result-counts-as-success.md) with a message
  that names the copy in `.mayfly-partial`. The same holds after a crashed process.
- **Cause:** The store cannot tell such a descriptor from one whose data was still in a buffer or a mapping.
- **Fix:** None by default, because the store cannot tell this file from a half-written one. A start with a matching
  `--allow-unclosed` publishes all its bytes, also after a start that has failed.
- **Test:** `RestartPublishesAResultThatADeadNodeHadReopened` in `tests/unit/staging/committed_results_test.cc`,
  expected to fail.
  `tests/cluster/checkpoint/test_unclosed_results.py::test_resumed_job_fails_until_the_pattern_publishes_the_result` has
  the pattern.
- **Cost:** None.
