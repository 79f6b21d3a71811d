# Under Yama, `F_OFD_SETLKW` can still fail with `EDEADLK`

State: open

- **Found by:** reading the code.
- **Symptom:** As in [the fixed case](core-ofd-lock-false-deadlock.md), if the daemon may not read
  `/proc/TID/syscall`.
- **Cause:** Nothing else distinguishes an OFD lock.
- **Fix:** None.
- **Test:** None. Reasoned, not reproduced.
- **Cost:** None.
