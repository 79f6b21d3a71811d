# Deleting the old parts committed the marker alone

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The archive had only `DONE` (3 of 3 runs).
- **Cause:** A removal left the old marker the newest file.
- **Fix:** The call that completes a marker waits for a cut; see [checkpoint-cuts.md](../checkpoint-cuts.md).
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `RemovalOfTheCurrentGenerationIsNotCommitted`; the tester's own
  case failed before the fix and passes after it.
- **Cost:** Removals of files with unrelated names are committed only with the next marker.
