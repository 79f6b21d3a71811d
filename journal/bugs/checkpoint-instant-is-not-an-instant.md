# The commit of a busy directory had states that never existed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Renamed step directories were committed empty or incomplete. With a clock 100 ms behind, a commit had
  file 1255 without 1253.
- **Cause:** It merged two scans by comparing ctimes with the leader's wall time.
- **Fix:** It is a cut; see [checkpoint-cuts.md](../checkpoint-cuts.md).
- **Test:** `tests/unit/staging/undeclared_commit_test.cc`, `DirectoryThatKeepsMovingIsCommittedWholeAndOnce`; the
  tester's own case failed before the fix and passes after it.
- **Cost:** Changes in the directory wait for a round, at most every 10 s.
