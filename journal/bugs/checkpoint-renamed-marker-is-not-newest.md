# A marker that got its name by a rename was never the newest file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 0 of 5 generations.
- **Cause:** A rename keeps the ctime.
- **Fix:** The call that completes a marker waits for a cut; see [checkpoint-cuts.md](../checkpoint-cuts.md).
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `RenameCompletesAMarker`; the tester's own case failed before
  the fix and passes after it.
- **Cost:** Each marker waits for a round.
