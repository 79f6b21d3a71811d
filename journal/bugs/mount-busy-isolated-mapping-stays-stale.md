# A cut-off node's writable mapping stays stale if a revalidation of the file was in flight

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A node maps a file through `O_RDWR`, and calls `fstat` and `read` in a loop while another node writes. It is cut
  off. 2 s after the writer's `close`, the mapping shows old bytes, for 10 of 12 files.
- **Cause:** From the source, not traced: the drop of the pages takes the file's update lock. A revalidation holds that while it
  waits for the network, for up to `--io-timeout`.
- **Fix:** None was tried, for lack of time. The last change that bypassed that lock
  [zeroed acknowledged bytes](mount-announced-page-zeroes-writes.md).
- **Test:** `test_busy_mapping_of_an_isolated_node_shows_no_old_bytes` in `tests/cluster/page_cache/test_page_cache_faults.py`.
- **Cost:** None.
