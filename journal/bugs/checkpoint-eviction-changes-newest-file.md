# A node's death ended a half generation, or hid a whole one

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The dead node had the synced marker or a synced part open (3 of 3 runs).
- **Cause:** The eviction set the ctime of that file.
- **Fix:** The call that completes a marker waits for a cut; see [checkpoint-cuts.md](../checkpoint-cuts.md).
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `DeathOfANodeWithASyncedOpenFileEndsNoGenerationAndHidesNone`;
  the tester's own case failed before the fix and passes after it.
- **Cost:** Each marker waits for a round.
