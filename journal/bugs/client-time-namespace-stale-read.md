# In a time namespace, a process read stale data from the mirror of an evicted node

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In every run with a negative offset of the boot time.
- **Cause:** The client compared the daemon's lease expiry with its own clock.
- **Fix:** The daemon's greeting has its time. Subtracting the client's time before it connected gives an upper
  bound of the offset, which the client adds to its clock.
- **Test:** `tests/cluster/preload/test_preload_faults.py::test_time_namespace_does_not_extend_the_lease`. It failed without
  the fix.
- **Cost:** The lease seems shorter by the time that the connection took.
