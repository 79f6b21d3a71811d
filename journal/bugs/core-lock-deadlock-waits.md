# A deadlock of `fcntl` locks waited for ever

State: fixed

- **Found by:** a review of the source (by a model).
- **Symptom:** Each process of a cycle waits for the lock of the next. Two `LOCK_EX` calls that once waited 88
  s remain unexplained.
- **Cause:** Nothing searched for cycles.
- **Fix:** A probe follows the waits, and one of them gets `EDEADLK`; see [caveats.md](../caveats.md).
- **Test:** `LockDeadlockTest.OnlyTheWaitThatClosesACycleFails` in `tests/unit/fs`. It was not rerun without the
  fix.
- **Cost:** Not measured.
