# A wait for `flock` on a directory failed with `EINTR` after a stop

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In every run of `SIGSTOP` and `SIGCONT`.
- **Cause:** The wait is an `ioctl`, which the kernel does not restart.
- **Fix:** The library repeats it unless the thread has a handler without `SA_RESTART`. Such a program must expect
  `EINTR`, and can still get it from a stop: the library cannot tell whether a handler has run.
- **Test:** `tests/cluster/preload/test_preload.py::test_wait_for_a_directory_lock_outlasts_a_stop`. It failed without the
  fix.
- **Cost:** One `sigaction` for each signal, at each such lock.
