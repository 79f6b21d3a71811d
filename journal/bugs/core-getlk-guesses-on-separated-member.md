# `F_GETLK` answered wrongly while the last two members were separated

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A test for an exclusive lock missed a shared lock that the other member had granted meanwhile, and
  reported one that it had released.
- **Cause:** Each member grants and releases shared locks alone, but answered from its own records.
- **Fix:** Such a test gives `EROFS` unless a lock of this node or an exclusive lock conflicts, or the other daemon
  has exited.
- **Test:** `SurvivorPosixLocksTest.TestIsRefusedIfItDependsOnTheSharedLocksOfASeparatedPeer` in `tests/unit/fs`.
- **Cost:** After a silent death, such a test fails on the last node. That at first [broke
  SQLite](core-last-node-refuses-sqlite-with-journal.md).
