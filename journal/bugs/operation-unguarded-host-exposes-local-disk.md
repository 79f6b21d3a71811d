# A worker without the preload library writes to the local disk of a host on which no process of Mayfly runs

State: open

- **Found by:** a review of [the fix for excluded nodes](operation-excluded-node-exposes-local-disk.md) (a model).
- **Symptom:** Its `mkdir -p` below `MAYFLY_ROOT` succeeds on a host without a mount.
- **Cause:** The node has rebooted, or hung or failed in the blocking step too, or the job is not Slurm's and no
  daemon ran there.
- **Fix:** None. Failing bring-up would defeat `--min-nodes`. Start workers only on `MAYFLY_HOSTS`.
- **Test:** `tests/cluster/test_min_nodes.py::test_plain_worker_gets_an_error_on_a_node_without_a_block`. It is
  expected to fail.
- **Cost:** None.
