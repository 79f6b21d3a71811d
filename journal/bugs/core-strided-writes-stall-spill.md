# Spilling small strided writes stopped daemons for seconds, and got them evicted

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Every other byte of 384 KiB was written, and then spilled: calls took 6.5 s, and three nodes
  were evicted.
- **Cause:** Moving one buffer to the disk visited all extents of its block three times, and a batch does that
  for each buffer in one callback. Backfill had a similar cost, since it inserted the extents one at a time.
- **Fix:** The move visits only the extents within the buffer's size. Blocks that go into one hole are
  inserted together.
- **Test:** `StoreTest.SpillOfStridedBytesTakesLinearTime` in `tests/unit/storage`. It failed without
  the fix.
- **Cost:** None.
