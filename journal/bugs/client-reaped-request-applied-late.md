# A request of a killed, reaped process destroyed a file that its retry had closed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A daemon was paused for 3 s. A preloaded task blocked in `open(O_TRUNC)`, `pwrite` or `unlink`, and
  was killed, reaped and repeated on another node. When the daemon resumed, the file was emptied, overwritten or
  removed, in every run.
- **Cause:** Nothing delays the exit of a process whose request is in shared memory.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `tests/cluster/preload/test_preload_faults.py::test_request_of_a_reaped_client_has_no_effect`. It failed without
  the fix.
- **Cost:** See that entry. A signal no longer ends a process that waits for a paused daemon, as the manual had
  promised: it starts to exit, and can be reaped once the daemon has resumed or exited.
