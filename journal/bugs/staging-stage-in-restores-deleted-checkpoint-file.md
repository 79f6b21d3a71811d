# A stage-in brought back files that the checkpoint had removed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A `--stage-in` of an enclosing directory provided a task queue. The resumed job found its finished
  tasks in the queue again.
- **Cause:** The restore was merged into the stage-in's files.
- **Fix:** If a commit with entries is restored, the stage-in leaves out what the checkpoint's rules select.
- **Test:** `test_stage_in_does_not_restore_a_deleted_checkpoint_file` in `tests/cluster/test_checkpoint_restarts.py`.
- **Cost:** Input that is added there between attempts is not staged in. If the checkpoint has rules, a removed
  directory returns, because it may hold excluded files.
