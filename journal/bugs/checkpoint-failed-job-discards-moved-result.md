# A failed job discards a committed result that it has moved out of the stage-out path

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** COMMAND fails within four passes of the move. No copy remains, and the restart exits with 0.
- **Cause:** The final stage-out keeps precopies only if a retention record exists, and a moved file gets one only
  after several passes have missed it.
- **Fix:** None; not attempted.
- **Test:**
  `tests/cluster/test_checkpoint_limits.py::test_restart_publishes_a_committed_result_that_has_left_its_path`,
  expected to fail.
- **Cost:** None.
