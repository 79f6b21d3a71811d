# Appends of several nodes to a file that others read or map can stall for 1 to 5 s

State: open

- **Found by:** a developer (a model), as the rest of [a deadlock](mount-append-turn-deadlocks.md).
- **Symptom:** Each waiting node costs 1 s, up to 5 s. No call fails.
- **Cause:** The read of a hole waits for an append that waits for the turn, whose holder waits for that read. Only a
  timeout ends the cycle.
- **Fix:** None was built. An append could count as in flight only once it has its range.
- **Test:** No expected failure: the stall is a rare race, and only its duration shows it.
  `test_appends_of_two_nodes_meet_mapped_reads_of_holes` in `tests/cluster/page_cache/test_write_calls.py` has the
  workload.
