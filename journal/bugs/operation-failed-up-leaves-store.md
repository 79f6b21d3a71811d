# `mayfly up` that could not print its result failed, but left the store running

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With `up > /dev/full`.
- **Cause:** It told the monitor to keep the store before it printed.
- **Fix:** It prints first.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_limits.py::test_up_that_cannot_print_leaves_no_store`; seen to fail
  without the fix.
- **Cost:** None known; not measured.
