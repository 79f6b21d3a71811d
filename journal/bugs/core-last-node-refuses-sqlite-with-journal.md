# After a silent death, the last node cannot read an SQLite database that has a journal file

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** `SELECT` on an idle database with `journal_mode=PERSIST` gives `disk I/O error` (3 of 3 runs). The
  file itself can be read, copied and staged out.
- **Cause:** SQLite tests for an exclusive lock with `F_GETLK`, which [gives `EROFS` instead of a
  guess](core-getlk-guesses-on-separated-member.md).
- **Fix:** None. The silent member may be alive and hold a shared lock, so either answer can be wrong. The error is
  kept, as the lesser fault.
- **Test:** `test_sqlite_reads_beside_a_persistent_journal_after_a_silent_death`, an expected failure.
- **Cost:** None.
