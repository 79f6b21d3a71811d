# On the last node, a shared lock gave `EROFS`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A reader that locks first, as HDF5 does, failed.
- **Cause:** Each lock was a mutation.
- **Fix:** The sole survivor grants shared locks itself; see [last-node.md](../last-node.md).
- **Test:** `tests/cluster/faults/test_last_node_locks.py`. It was not rerun without the fix.
- **Cost:** Not measured.
