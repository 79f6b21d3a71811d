# `chown` gives `ESTALE` while `rename` replaces its path

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 266 of 13,553 calls, and `execve` in 2 of about 8,000.
- **Cause:** `chown` sends GETATTR and then SETATTR. In the kernel's only retry, the GETATTR released the pinned
  inode.
- **Fix:** the pin stays after a GETATTR until the thread's next request. `execve` was not tested.
- **Test:** `tests/cluster/semantics/test_posix_namespace.py::test_path_never_fails_while_rename_replaces_it`; one of its
  four cases failed without the fix.
- **Cost:** a replaced file can keep its space for 10 s after a `stat` that was retried.
