# Overlapped stage-in brought back data that `fallocate` had erased

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** An erased range of more than 1 MiB got its old bytes back, with exit code 0 (2 of 2 runs).
- **Cause:** The wait for missing chunks ignored ranges above the limit of one write.
- **Fix:** It waits for every chunk of any range.
- **Test:** `OverlappedStageInTest.ErasedRangeOfAnyLengthStaysErased`; it fails without the fix.
- **Cost:** the erased chunks are fetched first, one at a time.
