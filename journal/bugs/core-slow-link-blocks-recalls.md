# A call that needs the dirty pages of a node with a very slow link waits up to 15 s

State: open

- **Found by:** an independent tester (a model), as a regression of [retiring slow nodes](../slow-nodes.md).
- **Symptom:** A node stores into a shared mapping while its link falls to 1 Mbit/s. Another node's `open` with `O_RDWR` waited for all
  90 s of the run. When slow nodes were evicted, the longest wait was 1.1 s.
- **Cause:** The retired node keeps its lease, so others wait for its writebacks.
- **Fix:** In part. A metadata call that has waited 8 s for such a node evicts it, and it then rejoins as a retired node. The longest wait was
  14.5 and 14.9 s in two runs, with 3 and 4 evictions.
- **Remains:** That exceeds 10 s. The node must be retired first, and an old call is examined only every 4 s. A shorter limit would evict
  nodes that are only loaded.
- **Test:** `DataPathTest.RetiredNodeWhoseSlowLinkBlocksACallIsEvictedAndRejoins`, and
  `ExpectedFailureTest.SlowLinkBlocksARecallForAtMost10Seconds`, in `tests/unit/membership`.
- **Cost:** Such a node is evicted again whenever it blocks a call.
