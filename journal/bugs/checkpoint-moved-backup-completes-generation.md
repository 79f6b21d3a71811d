# Renaming a backup directory commits a half-written generation

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The backup has a marker, and is renamed while the next generation's parts are being overwritten.
- **Cause:** The rename of a directory completed every marker below it again.
- **Fix:** It does not complete a marker that the last cut has if a file outside that directory has been rewritten
  since.
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `MoveOfAnEarlierGenerationDoesNotCompleteTheNext`.
- **Cost:** None.
