# A restart sets committed results aside if their directory was removed and created again

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** They are in `.mayfly-partial`, and the report verifies without them.
- **Cause:** The recovery lets the later directory replace the earlier as a whole, even if the last commit needs that
  one.
- **Fix:** None; not attempted.
- **Test:**
  `tests/cluster/test_checkpoint_limits.py::test_restart_publishes_a_committed_result_that_has_left_its_path`,
  expected to fail.
- **Cost:** None.
