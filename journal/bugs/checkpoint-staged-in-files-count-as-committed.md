# Staged-in files below the checkpoint directory were never copied

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The manifest listed them, so every restart exited with 122.
- **Cause:** The first manifest took all that the store had before COMMAND for restored.
- **Fix:** It lists only the entries that the archive has with the same type, size and mtime.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_restarts.py::test_staged_in_file_below_the_checkpoint_is_committed`; seen
  to fail without the fix.
- **Cost:** One more `stat` for each restored entry.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
