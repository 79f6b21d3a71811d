# A slow node was evicted and kept out, so its workers got `EIO`

State: fixed

- **Found by:** an independent tester (a model), in [the main job on 256 machines](../main-job-on-256-machines.md#saturated-links-and-slow-machines).
- **Symptom:** A machine that lost half of its processor time was evicted. After 60 s its workers got `EIO`, and the job failed.
- **Cause:** Slow echoes evicted a node, and it could rejoin only with fast ones.
- **Fix:** [It is retired](../slow-nodes.md), and keeps its lease. If it loses that for another cause, it rejoins as a retired node. A slow leader resigns.
- **Test:** `DataPathTest.SlowNodeIsRetiredOnceAndKeepsItsLease`, `SlowNodeRejoinsRetiredAfterAPause` and `SlowLeaderResignsWithoutCostingALease`
  in `tests/unit/membership`; `test_throttled_daemon_gives_up_its_copies_and_serves_its_workers` in `tests/cluster/faults`.
- **Cost:** Other nodes go on waiting for the slow node's locks and recalls.
