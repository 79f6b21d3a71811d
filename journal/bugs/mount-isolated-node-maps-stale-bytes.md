# A cut-off node's mappings and `sendfile` returned old bytes after another node's `close`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 2 of 2 runs, for the whole partition.
- **Cause:** a close updates no evicted node, and the node revalidated its files only after its rejoin.
- **Fix:** when its lease expires, a node drops the pages of its open files, and 250 ms later those that are mapped through
  `O_RDWR`. Their next use waits like a `read`.
  [Other cases stay open](mount-paused-node-maps-stale-bytes.md).
- **Test:** `test_mapping_of_an_isolated_node_waits_for_the_rejoin` in `tests/cluster/page_cache/test_page_cache_faults.py`, and
  `PageCacheTest.ReadOnlyPagesAreDroppedWhenTheLeaseExpires`.
- **Cost:** on a node that is cut off for longer than `--io-timeout`, mappings and executables of the store raise `SIGBUS`.
  The `EIO` of an `msync` there [can come 35 s later](mount-hidden-msync-fails-late.md).
- **Wrong guess:** that an eviction takes longer than 250 ms. With that delay for all files, an independent tester (a model)
  saw old bytes for 57 to 156 ms after the `close` in 6 of 7 partitions; without it, in none of 6.
