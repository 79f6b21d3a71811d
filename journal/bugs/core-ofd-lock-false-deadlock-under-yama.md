# Under Yama, `F_OFD_SETLKW` can still fail with `EDEADLK`

State: open

- **Found by:** reading the code.
- **Symptom:** As in [the fixed case](core-ofd-lock-false-deadlock.md), if the daemon may not read
  `/proc/TID/syscall`.
- **Cause:** Nothing else distinguishes an OFD lock.
- **Fix:** None.
- **Test:** `test_cycle_of_hidden_ofd_lock_waits_gives_no_edeadlk`, an expected failure. It hides the call by
  dropping the daemon's `CAP_SYS_PTRACE`.
- **Cost:** None.
