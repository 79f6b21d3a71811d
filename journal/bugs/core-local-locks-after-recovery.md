# Locks that the last node had granted behaved wrongly after the recovery

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** An upgraded lock was revoked by a pause without any conflict. A downgrade succeeded but went on
  excluding readers. Two upgrades hung without `EDEADLK`. `F_GETLK` reported pid 0.
- **Cause:** An owner stayed marked as local for good. A downgrade changed only the local record, which had no
  pid, and the search for deadlocks asked only the primary.
- **Fix:** A stored grant that covers all local ranges ends the mark. A downgrade in a read-only store gives
  `EROFS`. The record has the pid, and the search asks for local locks.
- **Test:** `SurvivorLocksTest.UpgradedLocalLockSurvivesAnEviction`, `OwnExclusiveLockExcludesUntilItsUnlock`
  and `SurvivorPosixLocksTest` in `tests/unit/fs`. All failed without the fix.
- **Cost:** None.
