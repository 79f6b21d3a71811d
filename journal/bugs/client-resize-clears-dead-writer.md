# An `ftruncate` without any write cleared a killed writer's mark

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The half file got its name, with a warning.
- **Cause:** It came in when [`ftruncate` became a modification](client-ftruncate-counts-as-synced.md).
- **Fix:** Only a write lets a handle clear the marks.
- **Test:** `LostWriterTest.IsNotClearedByAResize` in `tests/unit/metadata/sync_rules_test.cc`. The tester's case failed
  without the fix.
- **Cost:** None.
