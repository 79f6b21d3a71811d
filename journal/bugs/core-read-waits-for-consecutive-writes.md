# A read of a hole can time out behind consecutive slow writes

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** Two writes to a file each stall for over half of `--io-timeout`, one after the other. A read of a hole
  in that file gives `EIO`, although both writes succeed.
- **Cause:** The read shares its wait for the writes in flight with other reads, so it first waits for an earlier
  round, and then also for writes that began after it.
- **Fix:** None tried. Without the sharing, each reading process would have every writer polled.
- **Test:** `ExpectedFailureTest.ReadOfAHoleOutlastsConsecutiveSlowWrites` in `tests/unit/fs`.
- **Cost:** None.
