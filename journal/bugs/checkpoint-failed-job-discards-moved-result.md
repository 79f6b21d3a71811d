# A failed job discards a committed result that it has moved out of the stage-out path

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** COMMAND fails within four passes of the move. No copy remains, and the restart exits with 0.
- **Cause:** The final stage-out kept precopies only if a retention record existed, and a moved file gets one only after
  several passes have missed it. It also ignored the precopies in directories that the store no longer had.
- **Fix:** The final stage-out of a failed job with a checkpoint removes no precopy, and its journals only if no
  directory has one. The pass after COMMAND's end removes at once what it has not found and no commit needs.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `RestartPublishesACommittedResultThatHasJustLeftItsPath`;
  `tests/cluster/checkpoint/test_checkpoint_limits.py::test_restart_publishes_a_committed_result_that_has_left_its_path`.
- **Cost:** The precopies of a dead node stay until the restart, as after a kill.
