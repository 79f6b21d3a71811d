# Half a file of a terminated writer replaced the checkpoint if COMMAND exited with 0

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Exit code 0, despite a declared marker (2 of 2 runs).
- **Cause:** After a success, every terminated writer counted as having closed its file.
- **Fix:** Not if its writes may have replaced committed bytes.
- **Test:** `tests/unit/staging/checkpoint_order_test.cc`, `TerminatedWriterDoesNotReplaceACommittedFileAfterSuccess`;
  the tester's own case failed before the fix and passes after it.
- **Cost:** Such a job exits with 123.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
