# On the last node, a preloaded `read` through `O_RDWR` failed with `EROFS`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** If another descriptor had used the file's page cache.
- **Cause:** [The same](client-last-node-placeholder.md).
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `tests/cluster/preload/test_preload_faults.py::test_last_node_reads_and_maps_a_writable_descriptor`. It failed
  without the fix.
- **Cost:** See that entry.
