# A log that was synced before each checkpoint blocked all commits

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 0 of 13 checkpoints in 70 s.
- **Cause:** Each `fsync` restarted the timer that let the commit pass over the log.
- **Fix:** The call that completes a marker waits for a cut; see [checkpoint-cuts.md](../checkpoint-cuts.md).
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `CommitHasTheSyncedRecordsOfAnOpenLog`; the tester's own case
  failed before the fix and passes after it.
- **Cost:** Each marker waits for a round.
