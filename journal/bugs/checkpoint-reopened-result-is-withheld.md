# A closed result that a dead node had reopened before its first precopy is not published by a restart

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** The resumed job lacks it, and [fails](checkpoint-withheld-result-counts-as-success.md) with a message
  that names the copy in `.mayfly-partial`. The same holds after a crashed process.
- **Cause:** The store cannot tell such a descriptor from one whose data was still in a buffer or a mapping.
- **Fix:** None. Publishing it would also publish a preallocated file whose data was lost in a mapping.
- **Test:** `RestartPublishesAResultThatADeadNodeHadReopened` in `tests/unit/staging/committed_results_test.cc`, expected to
  fail.
- **Cost:** None.
