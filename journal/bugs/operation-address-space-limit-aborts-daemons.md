# `ulimit -v` below `--memory` aborted a daemon

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The store came up, and a daemon aborted at a later allocation.
- **Cause:** Nothing compared the limit with `--memory`.
- **Fix:** Bring-up and `doctor` refuse `ulimit -v` or `-d` below `--memory`. Stacks and arenas take more
  address space, so a limit just above `--memory` can still be too low.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_limits.py::test_address_space_limit_below_the_memory_is_refused`;
  seen to fail without the fix.
- **Cost:** None known; not measured.
