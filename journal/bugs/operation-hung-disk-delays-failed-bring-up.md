# With a hung `--disk-dir`, a failed bring-up returned 26 s after its deadline

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `--deadline 3s` took 29 s.
- **Cause:** The cleanup waited four times for supervisors that were blocked in the kernel.
- **Fix:** Its teardown no longer waits for a process that has an earlier `SIGKILL` pending and is in state D. The
  cleanup process removes the files once it exits. Two waits of 3 s for the launcher remain.
- **Test:**
  `tests/cluster/lifecycle/test_lifecycle_limits.py::test_bring_up_with_a_hung_disk_fails_soon_after_the_deadline`; seen to
  fail without the fix.
- **Cost:** None known. A busy process is still awaited.
