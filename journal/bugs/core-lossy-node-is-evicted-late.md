# A node with 20% packet loss is sometimes evicted after up to 19 s instead of 10

State: open

- **Found by:** a developer, in a sweep of `DegradedLinkTest` over 200 seeds for each of two ranks. The test itself runs five.
- **Symptom:** 11 of 400 simulated evictions took over 10 s, and 9 before [the limit on echoes](core-echoes-flood-slow-node.md). After
  [the comparison of loss rates](core-common-loss-evicts.md) it was 8, at 13 to 19 s. With a second lossy node it was 5 of 60. Every node was evicted in the end.
- **Cause:** Inferred, not traced. The bound leaves time for one measurement of 4.5 s, which holds only tens of echoes at this loss. If they or the
  third node's look like a slow or a healthy path by chance, another measurement is needed.
- **Fix:** None built. Accepting less evidence would [evict more healthy nodes](core-saturated-link-evicts.md).
- **Test:** `ExpectedFailureTest.LossyNodeIsAlwaysEvictedInTime` in `tests/unit/membership`. It searches the seeds for a late eviction.
- **Cost:** None.
