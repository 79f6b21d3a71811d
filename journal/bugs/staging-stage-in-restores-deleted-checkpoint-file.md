# A stage-in brought back files that the checkpoint had removed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A `--stage-in` of an enclosing directory provided a task queue. The resumed job found its finished
  tasks in the queue again.
- **Cause:** The restore was merged into the stage-in's files.
- **Fix:** A commit records a digest of the input's paths in its directory. If that is unchanged at a restart, the
  stage-in leaves out what the checkpoint's rules select.
- **Test:** `test_stage_in_does_not_restore_a_deleted_checkpoint_file` and
  `test_stage_in_has_the_files_that_no_commit_has_seen` in `tests/cluster/checkpoint/test_checkpoint_restarts.py`.
- **Cost:** `mayfly run` lists that part of the input. If it cannot, or the user has changed its paths, all of it is
  staged in again. If the checkpoint has rules, a removed directory returns, because it may hold excluded files.
- **Failed attempts:** Taking any manifest with entries for such a commit omitted input that no commit had seen,
  beside initial files of the user. An independent tester (a model) found that.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
