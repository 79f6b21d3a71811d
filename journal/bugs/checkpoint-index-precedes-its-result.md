# A restart publishes a rewritten index without the result that it names

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After the commit, the program closed a large result and then replaced its index. The job was killed
  during that pass. The resumed job trusted the index, exited with 0 and verified (3 of 3 runs).
- **Cause:** A recovery published an unconfirmed precopy if its path had an earlier one, because that was unlinked at
  once.
- **Fix:** With a checkpoint, the precopy of a rewritten, replaced or deleted file stays until the pass that found this
  is confirmed. A recovery publishes it instead of the unconfirmed one.
- **Test:** `RecoveryDoesNotPublishAnIndexBeforeItsResult` in `tests/unit/staging/committed_results_test.cc`.
- **Cost:** Such precopies take space, and deleted files can reappear, for two more passes. For a pass with an
  error, see [the later fix](checkpoint-index-precedes-failing-result.md).
- **Failed attempts:** Keeping the old precopy only until the end of its successor's pass failed the test: until the
  next pass ends, the new result is set aside too.
