# Appends of two nodes deadlocked beside readers, and gave `EIO` after `--io-timeout`

State: fixed

- **Found by:** CI and an independent tester (a model), once each, before any release had append turns.
- **Symptom:** `test_differential_concurrent.py` hung for 60 s in concurrent appends of two nodes.
- **Cause:** Kernel stacks of a third run show it. A node finds the end of its call under the kernel's inode lock. The lock's owner can wait for a
  page whose READ waits for all writes in flight, and the other node's append counts as in flight while it waits for the turn.
- **Fix:** The primary refuses a reservation after 1 s without the turn. The append then starts again as a new write, for which the READ does not
  wait. A recalled turn is also given up after 5 s, as in an eviction. If the call does continue after another node's append, it gets `EIO`, so
  no result depends on the timeout. The cycle now costs 1 s for each waiting node, up to those 5 s.
- **Test:** `AppendTest.CallWhoseEndIsNeverFoundDoesNotBlockOtherAppends`; `test_appends_of_two_nodes_meet_mapped_reads_of_holes` in
  `tests/cluster/page_cache/test_write_calls.py`.
- **Cost:** None without that stall.
- **Not built:** Not counting an append as in flight before it has its range. That would remove the stall, but changes what the reads of holes rely on.
