# Under the preload library, calls of the C API that needed the mount failed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `ENAMETOOLONG`, in every run.
- **Cause:** The C API reopened its file by a name of 256 bytes, which the preload library's path walk refused.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `tests/cluster/preload/test_preload.py::test_c_api[preloaded]`. It was not run without the fix; the tester's
  case passes now.
- **Cost:** See that entry.
