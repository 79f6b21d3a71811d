# Unlocking a shared `flock` did not publish the node's stores into a mapping

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The next exclusive holder read old bytes, in every run.
- **Cause:** The shared-memory path had its own copy of the unlock, without the writeback.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `SharedUnlockPublishesStoresIntoAMapping` in `tests/unit/preload/transparency_test.cc`. It failed without the
  fix.
- **Cost:** See that entry.
