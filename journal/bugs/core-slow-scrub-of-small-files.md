# With small files, a pass of the scrubber took far longer than 10 minutes

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Files of 2,000 bytes were read at 30 KiB/s: 19 minutes for 32 MiB, extrapolated.
- **Cause:** Each read counted as 64 KiB, also for the length of the pause.
- **Fix:** The pause follows the bytes that were read. Only the limit of 40 MiB/s counts a read as at least 16
  KiB.
- **Test:** `ScrubberTest.ReadsSmallFilesAtItsMinimumRate` in `tests/unit/replication`. It failed without the fix.
- **Cost:** Up to 2,080 small reads a second on each disk, by calculation, instead of 640.
