# A Slurm node that was dead at the launch failed bring-up despite `--min-nodes`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `--min-nodes 3` of 4 exited with 121.
- **Cause:** `srun` aborts its whole step if the launch fails on one node. If Slurm had already removed the node,
  the step asked for more nodes than the job had.
- **Fix:** With `--min-nodes`, the step has the job's current nodes. After an abort it is started again without the
  nodes that `srun` has named.
- **Test:** `tests/cluster/lifecycle/test_min_nodes.py::test_slurm_node_that_is_dead_at_the_launch_is_excluded`; seen to fail
  without the fix.
- **Cost:** One `squeue` before such a launch. The failed attempt counts towards `--deadline`.
