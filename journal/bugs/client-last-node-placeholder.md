# On the last node, an `O_RDWR` descriptor could not be mapped or inherited

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In every run after one of two nodes had died.
- **Cause:** Replacing the placeholder opened the file for writing, which a read-only store refuses.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `tests/cluster/preload/test_preload_faults.py::test_last_node_reads_and_maps_a_writable_descriptor`. It failed
  without the fix.
- **Cost:** See that entry.
