# The death of a mapper whose main thread has exited goes unnoticed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A process maps a file, closes its descriptor, and calls `pthread_exit` in its main thread. Another thread
  stores half of the file, and the process gets `SIGKILL`. The file was published as `ok` without a warning, in 29 of 29 runs.
- **Cause:** The probe read the exit code of the main thread, which stays 0.
- **Fix:** If that shows a normal exit, the probe also reads `/proc/PID/stat`, which has the code of the thread group.
- **Test:** `test_mapper_without_its_main_thread_is_partial_if_killed` in `tests/cluster/staging/test_killed_threads.py`; seen to
  fail without the fix.
- **Cost:** One more read of `/proc` for a mapper that has exited. [Kernels before 6.15](client-killed-mapper-on-old-kernels.md)
  can still miss the death.
