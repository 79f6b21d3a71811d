# A node with thousands of open, unlinked files is evicted again at every rejoin

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With 16,000 temporary files, one pause of 4 s caused 9 evictions, a `pwrite` of 176 s, and `EIO`.
- **Cause:** A rejoin sent a request for every open file at once. Each recall, of which every orphan's poll sends two,
  scanned all requests in flight, so the executor missed its lease.
- **Fix:** A rejoin restores four files of each shard at a time, and a recall scans only the requests to its shard.
  The tester's case then had one eviction and a longest wait of 0.7 s (one run).
- **Test:** `OrphansTest.RejoinRestoresAFewHoldsOfEachShardAtATime` in `tests/unit/fs`.
- **Cost:** 8 KiB for each node.
