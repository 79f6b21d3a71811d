# After a pause, a node answered calls while its mappings still had old bytes

State: fixed

- **Found by:** an independent tester (a model), in recorded histories.
- **Symptom:** a worker's node pauses while another rewrites a mapped file and creates a marker. After its `stat` of the marker, the
  worker found old bytes in 11 of 12 rounds and `SIGBUS` in 8 of 8. A store of the old value was lost despite `msync` in 7 of 8.
- **Cause:** a sync skips an evicted node. That node kept the pages of writable mappings for 250 ms, and updated them in the background
  after its rejoin. But it got replies to its reads at once, even before the rejoin.
- **Fix:** each reply that can reveal another node's progress first waits for `PageCache::catch_up`. See [the design](../mount-catch-up.md).
- **Test:** `test_first_call_after_a_rejoin_follows_the_update_of_mappings` in `tests/cluster/page_cache/test_mapping_visibility.py`, and
  `PageCacheTest.CatchUpAppliesTheChangesOfAnEvictionBeforeAndAfterTheRejoin`.
- **Cost:** the first call after a rejoin waits for a request for each file that is open for reading on the main mount. Without a lease,
  each call waits for one for each such file with cached pages. An unavailable file adds 5 to 10 s.
- **Failed attempts:** waiting only under a new lease id changed nothing: all 12 rounds still failed. The marker's lookup was
  answered 1.8 s before the rejoin.
- **What remains:** a program that learns of the sync [without a call](mount-paused-node-maps-stale-bytes.md), from MPI or from another mapping.
