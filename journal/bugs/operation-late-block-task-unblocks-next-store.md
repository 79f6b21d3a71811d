# The task that blocked a mount path removed it under the job's next store

State: fixed

- **Found by:** an independent tester (a model), in the first version of
  [the block](operation-excluded-node-exposes-local-disk.md).
- **Symptom:** With one `--mount` and two `--state-dir`, 3 of 40 bring-ups after a smaller store failed. If the old
  task was paused, it removed the next store's block, and a worker wrote to the local disk.
- **Cause:** The task noticed the store's end up to 0.5 s after the teardown, and nothing claimed the new block.
- **Fix:** The task keeps its claim, which other stores' cleanups respect. The teardown runs a step that waits for
  the removal of the blocks.
- **Test:** `tests/cluster/lifecycle/test_min_nodes.py::test_late_block_task_does_not_unblock_the_next_store`; seen to fail
  without the fix.
- **Cost:** If the Slurm job has nodes without a daemon, the teardown takes one more step, of at most 5 s.
