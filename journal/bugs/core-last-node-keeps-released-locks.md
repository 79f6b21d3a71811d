# On the last node, locks that nobody held any more blocked readers

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** One of two daemons died. Its locks, and those that the survivor had released since, gave
  readers `EROFS`. A process that had been in an SQLite `SELECT` could not read again (3 of 3 runs).
- **Cause:** No unlock can be stored in a read-only store. The survivor tested the stored locks, and refused
  an owner whose unlock was pending.
- **Fix:** The node notes which ranges each owner still holds, and uses those in place of its own stored
  locks. It ignores the locks of a daemon that has exited. A pending unlock leaves later local locks alone.
- **Test:** `SurvivorLocksTest.OwnerLocksAgainWhileItsUnlockIsPending`,
  `OwnExclusiveLockExcludesUntilItsUnlock` and `LockOfAnExitedPeerDoesNotExclude` in `tests/unit/fs`. All failed
  without the fix.
- **Cost:** Each unlock of such an owner takes 200 ms, and stays pending until the store recovers.
