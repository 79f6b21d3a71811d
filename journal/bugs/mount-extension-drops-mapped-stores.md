# `msync` dropped stores into a range that another node had added with a truncate or an `fsync`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run. One node mapped a file of 100 bytes, and another extended it without a `close`. A store at
  offset 200 was lost although `msync` succeeded, and later pages raised `SIGBUS`.
- **Cause:** only a `close` updated other kernels' sizes, and a kernel ends a writeback at its size.
- **Fix:** a truncate to a size above 0, `fallocate`, and an `fsync` or `O_SYNC` write after a `write`, wait until each node with a
  readable descriptor has raised its kernel's size. A node does not wait while its own resize of the file does, since its
  kernel's size is frozen until that reply; it updates the size afterwards. Nor does it wait for over 5 s.
  [A `write` alone stays open](mount-unsynced-extension-drops-mapped-stores.md).
- **Test:** `test_stores_into_another_nodes_extension_are_written` in `tests/cluster/page_cache/test_mapping_updates.py`.
- **Cost:** up to one request for a truncate. If another node has the file open, a round of calls as for a `close`, which
  waits for the eviction of a silent node. Pages are compared only if the size has grown. Five workers on three nodes that
  extended and mapped one file, with an `fsync` after every fourth write, wrote 0.5 to 0.6 MB in 5 s instead of 2.1 to 2.4
  (cached mode, hidden calls, four runs each on a loaded machine).
- **Failed attempts:** propagating only a truncate beyond the size that its node knew. An independent tester (a model) showed
  that this size includes unsynced writes, which other kernels lack.
