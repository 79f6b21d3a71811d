# Recovery failed in an archive that its own uncommitted files filled

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `recover` and every restart failed with `ENOSPC` (2 of 2 runs).
- **Cause:** It created its fence directory before it removed anything.
- **Fix:** In a full archive it renames the killed writer's fence instead.
- **Test:** `RepeatedCommitTest.RecoveryFreesAFullArchiveOfUncommittedFiles`; it fails without the fix.
- **Cost:** none.
