# Beside a silent peer, the last node refuses a shared lock of a whole SQLite database

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** `lockf(LOCK_SH)` gives `EROFS`. So does SQLite's own test beside a journal file, on a node that
  joined after its silent peer had been one of the last two.
- **Cause:** [The fix for SQLite's test](core-last-node-refuses-sqlite-with-journal.md) reserves one byte of the
  database.
- **Fix:** The lock is granted again once the peer has exited. Beside a silent peer, no fix is possible: separated
  members cannot both grant and test a lock of that byte.
- **Test:** `ExpectedFailureTest.WholeSqliteDatabaseIsLockedBesideASilentPeer` in `tests/unit/fs`.
- **Cost:** None.
