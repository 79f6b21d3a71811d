# Recovery brought back empty directories that the job had moved out of its results

State: fixed

- **Found by:** a simulated test, when waiting closes changed its timing.
- **Symptom:** In 1 of 8 simulated runs, for good.
- **Cause:** A busy primary refuses a directory, which its parent's node then walks. That node gave up the precopy's
  location as soon as it learned that the directory still existed somewhere.
- **Fix:** It removes the location if it has found that of an ancestor unused.
- **Test:** `RecoveryRuleTest.DeletedAndMovedDirectoriesDoNotReturn` in `tests/staging/recovery_test.cc`. It failed
  without the fix.
- **Cost:** None.
