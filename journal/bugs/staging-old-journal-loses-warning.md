# Recovery of an earlier release's journal dropped the warning for a killed writer's file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Half a file was published as `ok` (2 of 2 runs).
- **Cause:** The value `after_sync` was no longer parsed, and an unknown value counted as a close.
- **Fix:** Any unknown interruption counts as an unconfirmed close.
- **Test:** `RepeatedRecoveryTest.DeadWriterOfAnEarlierReleaseKeepsItsWarning`; it fails without the fix.
- **Cost:** none.
