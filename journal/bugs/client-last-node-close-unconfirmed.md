# A file that the last node had closed itself counted as unconfirmed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** It was partial if COMMAND failed.
- **Cause:** A sole survivor cannot store its reports, and read its own registration as that of an evicted node.
- **Fix:** It counts its own files as closed, unless it still has a handle that has modified them.
- **Test:** `InterruptionTest.SoleSurvivorConfirmsItsOwnClose` in `tests/unit/metadata/sync_rules_test.cc`. The tester's
  case failed without the fix.
- **Cost:** None.
