# The last of two nodes published the other's half-written file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** It replaced the archive's complete file, with a warning and exit code 0.
- **Cause:** A sole survivor counted the writes of every unevicted node as synced, and the second of two nodes is
  never evicted.
- **Fix:** It does so only for its own writes.
- **Test:** `LostWriterTest.IsSetOnASoleSurvivor` in `tests/unit/metadata/sync_rules_test.cc`. The tester's case failed
  without the fix.
- **Cost:** None.
