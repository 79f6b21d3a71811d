# A full store refused to punch a hole whose range included an earlier one

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `fallocate -p` from offset 0 gave `ENOSPC` if a prefix had been punched before, so it could not free space. 3 of 3 runs.
- **Cause:** A punch is a write without blocks. Only a write whose whole range has data was admitted like an overwrite.
- **Fix:** A write without blocks is always admitted like an overwrite.
- **Test:** `FullStoreTest.HoleIsPunchedOverAnEarlierHole`.
- **Cost:** None.
