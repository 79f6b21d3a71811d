# Files that a silent node has read or prefetched in its last minute keep their space after an unlink

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A preloaded process reads and closes 300 files, and 10 s later its node falls silent. After their unlink
  the store still gives `ENOSPC`, until that node is restarted. Files that the node had only prefetched [now count
  too](mount-pause-loses-prefetched-open-file.md). Truncating a file first frees its space, and
  `MAYFLY_FAST_PATHS=never` avoids the case.
- **Cause:** The kernel reports no close on the read mount, so the daemon keeps a handle for 60 s (`kNameTimeout` in
  `src/frontend/fuse/read_mount/read_nodes.cc`), for up to 16,384 files. The eviction turns each into [an open file of a
  silent node](core-orphans-of-a-silent-node.md).
- **Fix:** None was tried.
- **Test:** `tests/cluster/faults/test_unavailable_data.py::test_closed_files_of_a_silent_node_return_their_space`,
  expected to fail.
