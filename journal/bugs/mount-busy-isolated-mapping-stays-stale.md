# A cut-off node's writable mapping stayed stale if a revalidation of the file was in flight

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A node maps a file through `O_RDWR`, and calls `fstat` and `read` in a loop while another node writes. It is cut
  off. 2 s after the writer's `close`, the mapping showed old bytes, for 10 of 12 files.
- **Cause:** The drop of the pages took the file's update lock. A revalidation holds that while it waits for the network, for
  up to `--io-timeout`. A READ that waits there also keeps its pages locked, and an invalidation stops at the first of them.
- **Fix:** The drop takes no lock, and goes around the pending READs. The change that
  [zeroed acknowledged bytes](mount-announced-page-zeroes-writes.md) raised the kernel's size without that lock. This one only
  drops pages, which the kernel itself does at any time.
- **Test:** `test_busy_mapping_of_an_isolated_node_shows_no_old_bytes` in `tests/cluster/page_cache/test_page_cache_faults.py`,
  and `tests/unit/fuse/mount_updates_test.cc`.
- **Cost:** None.
- **Failed attempts:** Rejected without a trial: a revalidation that gives up when the lease ends. Each of its requests would
  need a cancellation.
