# `fallocate` succeeds without reserving space

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** a later write into the range can fail with `ENOSPC`.
- **Cause:** space is admitted for each write, on the nodes of its chunk.
- **Fix:** none; it was not tried.
- **Test:** `tests/cluster/semantics/test_fuse_limits.py::test_write_into_an_allocated_range_succeeds_in_a_full_store`;
  an expected failure.
- **Cost:** none.
