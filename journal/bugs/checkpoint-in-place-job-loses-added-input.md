# An in-place job never got an added input after an attempt without a commit

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The user added a task, the next attempt failed before a commit, and all later ones lacked the task.
- **Cause:** [A fix](checkpoint-changed-input-restores-removed-files.md) took each path of the result list for the
  job's own, but the stage-out also publishes unchanged input. The same happened to input that the checkpoint's rules
  no longer excluded.
- **Fix:** Each attempt lists the added paths before its stage-in. After a change of the rules, the result list is not
  used.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_inputs.py`. [A later rule](../checkpoint-inputs.md) has replaced this
  fix: no stage-in supplies files of a checkpoint.
- **Cost:** A restart with added input fails in a full archive. After a change of the rules, an in-place job also gets
  its uncommitted files.
