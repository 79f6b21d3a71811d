# A pending close dropped a later lock on the last node

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** On the last node, a process closed a locked file, opened it again and got a shared `fcntl`
  lock. After the others had returned, one of them got an exclusive lock.
- **Cause:** The close's pending unlock bound the new lock to the closed handle, or erased its ranges in a
  retry.
- **Fix:** An unlock erases local ranges once, when it begins, and leaves their handle alone.
- **Test:** `SurvivorPosixLocksTest.PendingClosesSpareALaterLocalLock`. A run with daemons failed without the
  fix.
- **Cost:** None.
