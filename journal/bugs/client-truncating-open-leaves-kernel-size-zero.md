# An open with `O_TRUNC` beside a write through shared memory left the kernel's size at 0

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In 12% of racing rounds, later writes of the node did not raise the kernel's size. A mapping then gave `SIGBUS`,
  `sendfile` returned 0, and a plain `RWF_APPEND` overwrote offset 0.
- **Cause:** The kernel sets its size to 0 twice after the reply to such an open, the second time without a request. A write in between
  recorded `KernelSize::minimum`, so later ones skipped their notification. `stored_end` also outlasted the open.
- **Fix:** The minimum stays 0 until the truncating handle has been written or released, which proves that its open has returned.
  The open counts as a truncate for the writes in flight.
- **Test:** `tests/cluster/preload/test_shared_memory_writes.py::test_kernel_has_the_size_after_a_concurrent_truncating_open`. It failed
  without the fix.
- **Cost:** While such a handle is unused, each write of the file's other handles sends a notification.
