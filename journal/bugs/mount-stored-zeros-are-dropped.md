# Zeros that are stored over another node's append are dropped after a cached write has extended the file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run in the cached mode.
- **Cause:** the bytes still counted as lying beyond the kernel's size.
- **Fix:** such a write raises that size and drops the page before its reply.
- **Test:**
  `tests/cluster/page_cache/test_page_cache.py::test_zeros_can_be_stored_once_a_write_has_raised_the_kernels_size`; seen
  to fail without the fix.
- **Cost:** none.
