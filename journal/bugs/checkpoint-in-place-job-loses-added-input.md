# An in-place job never got an added input after an attempt without a commit

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The user added a task, the next attempt failed before a commit, and all later ones lacked the task.
- **Cause:** [A fix](checkpoint-changed-input-restores-removed-files.md) took each path of the result list for the
  job's own, but the stage-out also publishes unchanged input. The same happened to input that the checkpoint's rules
  no longer excluded.
- **Fix:** Each attempt lists the added paths before its stage-in. After a change of the rules, the result list is not
  used.
- **Test:** `test_added_input_survives_in_place_attempts_without_a_commit` and
  `test_in_place_job_gets_the_input_that_its_rules_no_longer_exclude` in `tests/cluster/checkpoint/test_checkpoint_inputs.py`;
  seen to fail without the fix.
- **Cost:** A restart with added input fails in a full archive. After a change of the rules, an in-place job also gets
  its uncommitted files.
