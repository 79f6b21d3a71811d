# With a hung `--disk-dir`, a failed bring-up returns 26 s after its deadline

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** `--deadline 3s` took 29 s.
- **Cause:** The cleanup waits four times for supervisors that are blocked in the kernel.
- **Fix:** None. A shorter wait would also cut off the cleanup of a busy host.
- **Test:**
  `tests/cluster/test_lifecycle_limits.py::test_bring_up_with_a_hung_disk_fails_soon_after_the_deadline`. It
  is expected to fail.
- **Cost:** None.
