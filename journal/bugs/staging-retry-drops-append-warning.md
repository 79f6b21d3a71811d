# A retry removed the warning that a result's earlier contents were moved

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Neither the output nor the report named the earlier file (2 of 2 runs).
- **Cause:** The record of a skipped file had no warning, and replaced the one that had.
- **Fix:** The remembered copy includes its warning.
- **Test:** `StageOutTest.SkippedFileKeepsTheWarningOfItsPublication`; it fails without the fix.
- **Cost:** none.
