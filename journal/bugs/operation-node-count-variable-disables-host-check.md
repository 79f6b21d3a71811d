# A script that lowered `SLURM_JOB_NUM_NODES` started tasks on an unguarded host

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With `--no-preload` and an excluded node without a block, `SLURM_JOB_NUM_NODES=2 srun -w node2` wrote to
  that node's local disk and exited with 0.
- **Cause:** The wrapper skipped its check if at least that many hosts had a supervisor.
- **Fix:** It also requires a supervisor on the host of every rank. With a lowered variable, a node beyond `--nodes`
  that has lost its block is still not probed.
- **Test:**
  `tests/cluster/lifecycle/test_slurm_steps.py::test_unguarded_host_is_refused_whatever_the_node_count_variable_says`.
- **Cost:** None.
