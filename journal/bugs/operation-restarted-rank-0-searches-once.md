# A restart of rank 0 failed if its peers were silent for its first second

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** It was restarted during a partition that ended 8 s later, and exited with `missing at the deadline`.
- **Cause:** It searched for the recorded store once, and then waited for the ranks of a new one.
- **Fix:** While a recorded node is silent, rank 0 repeats the search for half of `--deadline`.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_restart.py::test_restarted_rank_0_waits_for_a_silent_peer`; seen to fail
  without the fix.
- **Cost:** A new store that is started by hand waits that long if rank 0 has the record of one whose hosts are down.
