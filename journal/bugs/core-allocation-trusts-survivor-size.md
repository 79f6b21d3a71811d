# `fallocate` could succeed without extending the file after a read-only period

State: fixed

- **Found by:** the simulator.
- **Symptom:** 1 of 30,000 seeds. A write got `EIO` while the last two members were separated. After the recovery,
  an allocation below the end of that write succeeded, and the size stayed lower.
- **Cause:** `extend_file` trusted the cached size, which the sole survivor had measured from the failed write's
  data.
- **Fix:** The shortcut is removed.
- **Test:** `AllocationRulesTest.AllocationDoesNotTrustASizeThatASoleSurvivorMeasured` in `tests/unit/fs`.
- **Cost:** An allocation within the size takes a request, and sets the mtime.
