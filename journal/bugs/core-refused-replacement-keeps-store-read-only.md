# A store of two members stays read-only after a partition during which another host tried to take the cut-off rank

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** every run, also on 0.1.0. The replacement rightly cannot join. After the partition both original daemons run,
  but the store stays `read_only` (observed for 45 s), even if the replacement has been stopped. `mayfly down` then misses the
  original node.
- **Cause:** by reading the code. A supervisor keeps only the newest incarnation of each rank (`StoreAccess::merge_node`), even
  one that never joins. Its `ReportRestart` points the daemon's transport to that address (`src/daemon/data_server.cc`), and
  only the join of a new incarnation changes it again.
- **Fix:** none; it was not tried. The first attempt would be to ignore `ReportRestart` while the view has that rank as a member
  and the node is not evicted, or else to alternate between both addresses until one answers. An evicted node needs the report
  to obtain a view, and may not know that it is evicted. A legitimate restart of one of two members needs it too,
  while its rank is still a member. The teardown would have to call both supervisors.
- **Test:** `test_two_members_are_writable_after_a_partition_with_a_refused_replacement` in
  `tests/cluster/faults/test_faults_rejoin.py`, an expected failure. It passes without the replacement.
- **Cost:** none.
