# A new, excluded input file made a restart bring back removed files

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Between two attempts, the input gained a log that `--exclude` leaves out. The restart staged in a file
  that the commit had removed.
- **Cause:** `compute_input_digest` hashed all paths, whatever the rules said.
- **Fix:** It hashes only the paths that both the stage-in and the checkpoint select.
- **Test:** `test_excluded_input_does_not_restore_a_deleted_checkpoint_file` in
  `tests/cluster/checkpoint/test_checkpoint_restarts.py`.
- **Cost:** None.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
