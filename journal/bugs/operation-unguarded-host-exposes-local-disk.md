# A worker without the preload library writes to the local disk of a host on which no process of Mayfly runs

State: open

- **Found by:** a review of [the fix for excluded nodes](operation-excluded-node-exposes-local-disk.md) (a model).
- **Symptom:** Its `mkdir -p` below `MAYFLY_ROOT` succeeds on a host without a mount.
- **Cause:** The node has rebooted, or hung or failed in the blocking step too, or the job is not Slurm's and no
  daemon ran there.
- **Fix:** Partial. With `--no-preload`, in a job with nodes outside the store, the `srun` wrapper sets a task prolog
  that runs the preload library's check. Nothing checks other launchers, a static program with `LD_PRELOAD` set,
  `--export=NONE`, or an `srun` with its own prolog or a container. Failing bring-up would defeat `--min-nodes`.
- **Test:** `tests/cluster/lifecycle/test_min_nodes.py::test_plain_worker_gets_an_error_on_a_node_without_a_block` failed
  without the fix. `test_plain_worker_with_own_prolog_gets_an_error_on_a_node_without_a_block` is expected to fail.
- **Cost:** Two short processes before each such task; not measured.
- **Failed attempts:** Slurm discards a prolog's standard error, so the library's own message was lost.
