# Hundreds of concurrent directory moves gave `EIO` without a fault

State: fixed

- **Found by:** the simulator, and a run on real daemons.
- **Symptom:** 3 of 1,681 moves.
- **Cause:** All moves of the store queued for one lock.
- **Fix:** Only moves that could form a cycle conflict; see [metadata-protocol.md](../metadata-protocol.md).
- **Test:** `ConcurrentMovesTest.CostIsLinearInTheNumberOfMoves` in `tests/unit/metadata`. It was not rerun without
  the fix.
- **Cost:** Not measured.
