# Mappings miss another node's sync while their daemon is paused

State: open

- **Found by:** an independent tester (a model), as a part of [another bug](mount-isolated-node-maps-stale-bytes.md).
- **Symptom:** every run, until the daemon has its lease again. From Linux 6.16, the same holds on a cut-off node for the dirty
  pages after the first, and on any kernel for files that are mapped through `O_RDWR` in a store of two members.
- **Cause:** the kernel serves cached pages without a request, and only a running daemon can drop them. From Linux 6.16 the drop
  of a dirty page waits for its writeback, which a read-only store would refuse.
- **Fix:** partial, for a cut-off node. Before Linux 6.16 it starts the writeback of all dirty pages first: the kernel queues
  copies, and the pages can be dropped. It keeps the pages of writable mappings for 250 ms after the lease's expiry, since a drop
  at each late renewal would endanger pinned pages, so a sync now waits until 500 ms after the eviction.
- **Test:** `test_mapping_of_a_paused_node_shows_no_old_bytes` and, from Linux 6.16, the case `dirty` of
  `test_dirty_mapping_of_an_isolated_node_shows_no_old_bytes` in `tests/cluster/page_cache/test_page_cache_faults.py` are expected
  failures. The guests run `test_node_without_a_lease_drops_and_keeps_its_dirty_pages`.
  `SyncWaitsUntilAnIsolatedMountHasDroppedItsPages` in `tests/unit/fuse/mount_updates_test.cc` covers the 250 ms. The
  store of two members has no test: `monitor_lease` keeps those pages deliberately.
- **Cost:** a sync of a file that an evicted node had open waits for up to 500 ms.
- **Failed attempts:** reasoned and rejected. A second process with the FUSE device could drop the pages of a stopped daemon,
  but a frozen cgroup or virtual machine pauses it too, and the program can resume first. A `close` that waits for the paused
  node, or fails, would let one pause stop the job. From Linux 6.16, a cut-off node could answer writebacks early from a spool, which lets
  it drop its dirty pages. But pinned pages are dirty, so beyond 16 MiB that would trade stale bytes, in pages that both nodes have written, for
  [lost transfers](mount-pinned-pages-dropped.md).
- **Evidence:** a load from a mapped page runs no kernel code, and FUSE gives a page no expiry time. `fuse_launder_folio`
  (`fs/fuse/file.c`) waits for the reply to each dirty page, and `invalidate_inode_pages2_range` (`mm/truncate.c`) takes the
  pages in order.
