# Preloaded programs changed files through a read-only bind mount

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `rm -rf` and `>` succeeded, in every run.
- **Cause:** The library matched mounts by device, and ignored their options.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `tests/cluster/preload/test_preload.py::test_bind_mounts_and_later_submounts_are_obeyed`. It failed without the
  fix.
- **Cost:** See that entry.
