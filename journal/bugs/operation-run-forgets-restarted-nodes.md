# `mayfly run` skipped the stage-out of a healthy store after node restarts, and tore it down

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After each original daemon had been restarted once, the job exited with 125 and published
  nothing, in every run.
- **Cause:** `run` kept the addresses of bring-up, and took refused connections to half of them for a
  teardown.
- **Fix:** Each new connection reads the host's node table, which the supervisors and the monitor keep
  current. A store counts as torn down only if it is unavailable and most of its present members' supervisors
  have exited.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_discovery.py::test_run_stages_out_after_every_node_was_restarted`;
  seen to fail without the fix.
- **Cost:** The monitor asks up to eight supervisors once a second.
