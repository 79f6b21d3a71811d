# A log with one unsynced record lost its synced records beside each declared marker

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The marker said 63 bytes, and the journal had 0 (3 of 3 runs).
- **Cause:** A file with unsynced writes kept its committed version.
- **Fix:** A cut has all written bytes. The call that completes a marker waits for a cut; see
  [checkpoint-cuts.md](../checkpoint-cuts.md).
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `CommitHasTheSyncedRecordsOfAnOpenLog`; the tester's own case
  failed before the fix and passes after it.
- **Cost:** Open logs are copied with each commit.
