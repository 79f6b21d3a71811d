# Bring-up failed with the limit on open files that the manual called sufficient

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 32 nodes needed 960 descriptors, not 896.
- **Cause:** The manual had 12 for each node, and the transport needs 14.
- **Fix:** The manual has the right number.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_limits.py::test_documented_limit_on_open_files_suffices`.
- **Cost:** None known; not measured.
