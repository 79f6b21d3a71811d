# A throttled node stayed out for good after a short partition

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A daemon that ran 8% of the time was retired and served its mount. After a partition of 4 s,
  every call on it gave `EIO`.
- **Cause:** The leader refused every starved node, whatever had caused its eviction.
- **Fix:** A retired node, which gets no copies, rejoins 30 s after its eviction if its data path passes.
- **Test:** `StarvationTest.RetiredNodeRejoinsAfterAPartitionWhileItIsStillStarved` in `tests/unit/membership`. It
  failed without the fix.
- **Cost:** A node that cannot keep a lease even without copies may be evicted again, at most every 30 s.
