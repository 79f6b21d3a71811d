# On a cut-off node, the clean pages that followed a dirty one showed old bytes

State: fixed

- **Found by:** an independent tester (a model), as a part of [another bug](mount-paused-node-maps-stale-bytes.md).
- **Symptom:** every run, for the whole partition.
- **Cause:** an invalidation stops at the first dirty page until its writeback has ended.
- **Fix:** from Linux 6.5, the daemon finds the ranges without dirty pages with `cachestat`, and drops those first. Before
  6.16 it also starts the writeback of the dirty ones, which makes them clean at once.
- **Test:** the case `clean` of `test_dirty_mapping_of_an_isolated_node_shows_no_old_bytes` in
  `tests/cluster/page_cache/test_page_cache_faults.py`.
- **Cost:** none.
