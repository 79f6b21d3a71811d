# A daemon retried a reaped process's write after a partition

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The write replaced its successor's closed data once the node had rejoined, in every run.
- **Cause:** [The same](client-reaped-request-applied-late.md), for a request that had already started.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `tests/cluster/preload/test_preload_faults.py::test_request_of_a_reaped_client_has_no_effect`. It uses a pause,
  and failed without the fix. The tester's partition was rerun.
- **Cost:** See that entry.
