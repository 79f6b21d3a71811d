# After `mayfly down` had made COMMAND fail, `run` needed 35 s and reported a failed stage-out

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With `--stage-out`, `run` exited with 123 after 35 s, instead of 125 at once.
- **Cause:** A heartbeat of the last 3 s counted as proof that the store runs. `run` then sent COMMAND's ending to
  the absent daemons for 30 s, and waited 5 s for a failover.
- **Fix:** Each failed attempt to send the ending checks for a teardown, as `run` does while COMMAND runs.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_discovery.py::test_run_reports_the_teardown_that_has_ended_its_command`;
  seen to fail without the fix.
- **Cost:** None while a daemon answers.
