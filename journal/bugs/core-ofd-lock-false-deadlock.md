# `F_OFD_SETLKW` failed with `EDEADLK` without a deadlock

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In each of two processes, one thread held a record and another waited for that of the other
  process. One wait failed.
- **Cause:** FUSE does not say that a lock is an OFD lock, for which Linux detects no deadlocks.
- **Fix:** Before it returns `EDEADLK`, the daemon reads `/proc/TID/syscall`, and repeats the wait of an OFD
  lock.
- **Test:** `test_cycle_of_ofd_lock_waits_gives_no_edeadlk`. It failed without the fix.
- **Cost:** One read of `/proc` for each detected cycle.
