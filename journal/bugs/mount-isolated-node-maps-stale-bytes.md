# A cut-off node's mappings and `sendfile` returned old bytes after another node's `close`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 2 of 2 runs, for the whole partition.
- **Cause:** a close updates no evicted node, and the node revalidated its files only after its rejoin.
- **Fix:** 250 ms after its lease has expired, a node drops the pages of its open files. Their next use waits like a `read`.
  [Other cases stay open](mount-paused-node-maps-stale-bytes.md).
- **Test:** `test_mapping_of_an_isolated_node_waits_for_the_rejoin` in `tests/cluster/test_page_cache_faults.py`.
- **Cost:** on a node that is cut off for longer than `--io-timeout`, mappings and executables of the store raise `SIGBUS`.
  The `EIO` of an `msync` there [can come 35 s later](mount-partition-damages-idle-mapping.md).
