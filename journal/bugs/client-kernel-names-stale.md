# The kernel reported wrong names after a process's own `rename`, `unlink` or `rmdir`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `/proc/self/fd` had old names, `dlopen` and `chown` through it failed, and a running program could be
  overwritten without `ETXTBSY`, in every run.
- **Cause:** The changes and opens bypassed the kernel.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `KernelSeesTheProcesssOwnRename` in `tests/unit/preload/transparency_test.cc`. It failed without the fix.
- **Cost:** See that entry.
