# After a silent death, the last node cannot read an SQLite database that has a journal file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `SELECT` on an idle database with `journal_mode=PERSIST` gives `disk I/O error` (3 of 3 runs). The
  file itself can be read, copied and staged out.
- **Cause:** SQLite tests for an exclusive lock with `F_GETLK`, which [gives `EROFS` instead of a
  guess](core-getlk-guesses-on-separated-member.md).
- **Fix:** Separated members cannot both grant and test shared locks on one byte. SQLite tests only its reserved
  byte, and takes no shared lock on it. So in a file with SQLite's header, the last node grants no shared lock on
  that byte, and answers a test of it from its own records.
- **Test:** `test_sqlite_reads_beside_a_persistent_journal_after_a_silent_death`, and
  `SurvivorPosixLocksTest.SeparatedMembersAgreeOnTheReservedByteOfAnSqliteDatabase` in `tests/unit/fs`.
- **Cost:** On the last node, a shared `fcntl` lock of a whole file reads its first 16 bytes, and gives `EROFS` for
  an SQLite database.
- **Failed attempts:** Rejected by reasoning: reporting a lock of the silent member. SQLite would then ignore a hot
  journal, and read half a transaction.
