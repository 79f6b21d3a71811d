# In a full store of two members, a write right after an unlink got `ENOSPC`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 0.3 to 2.5% of the rounds of an unlink and a write of equal size.
- **Cause:** A regression of [the poll of possible survivors](core-survivor-open-file-is-freed.md), which freed the
  file after the unlink had returned.
- **Fix:** The reply waits for that poll, for up to 1 s.
- **Test:** `OrphansTest.UnlinkBetweenTwoMembersFreesAClosedFileBeforeItReturns` in `tests/unit/fs`.
- **Cost:** With two members, an unlink takes two more round trips.
