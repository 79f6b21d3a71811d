# Mappings miss another node's `close` while their daemon is paused

State: open

- **Found by:** an independent tester (a model), as a part of [another bug](mount-isolated-node-maps-stale-bytes.md).
- **Symptom:** every run, until the daemon has its lease again. On a cut-off node the same holds for the dirty pages after
  the first ([before Linux 6.5](mount-dirty-page-keeps-clean-pages.md) for all pages after it), and in a store of two members
  for all files that are mapped through `O_RDWR`. Other such files stay
  stale for up to 250 ms after the lease's expiry, since a drop at each late renewal would endanger pinned pages.
- **Cause:** the kernel serves cached pages without a request, and only a running daemon can drop them. The drop of a dirty
  page waits for its writeback, which a read-only store would refuse.
- **Fix:** none.
- **Test:** `test_mapping_of_a_paused_node_shows_no_old_bytes` and the case `dirty` of
  `test_dirty_mapping_of_an_isolated_node_shows_no_old_bytes` in
  `tests/cluster/page_cache/test_page_cache_faults.py`, expected failures. The 250 ms have no
  test, since a loaded machine can miss so short a window. Nor has the store of two members, where `monitor_lease` keeps those
  pages deliberately, for the same writeback.
- **Cost:** none.
- **Failed attempts:** reasoned and rejected. A second process with the FUSE device could drop the pages of a stopped daemon,
  but a frozen cgroup or virtual machine pauses it too, and the program can resume first. A `close` that waits for the paused
  node, or fails, would let one pause stop the job.
- **Evidence:** a load from a mapped page runs no kernel code, and FUSE gives a page no expiry time. `fuse_launder_folio`
  (`fs/fuse/file.c`) waits for the reply to each dirty page, and `invalidate_inode_pages2_range` (`mm/truncate.c`) takes the
  pages in order.
