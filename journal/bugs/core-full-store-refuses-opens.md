# In a full store, a node with many open files could neither read nor delete

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With `--memory 128M`, 1,000 open files, and a crash at 85% full, `open` and `opendir` gave
  `ENFILE`. 160 idle S3 connections had the same effect.
- **Cause:** The limit of client memory fell from 1/2 to 1/64 of the RAM tier, below what was already held.
- **Fix:** That 1/64 is added to what clients took while the store had space.
- **Test:** `ClientMemoryTest.GuaranteedPartAddsToWhatWasHeldBeforeTheStoreFilled` in `tests/unit/fs`. It failed
  without the fix.
- **Cost:** None.
