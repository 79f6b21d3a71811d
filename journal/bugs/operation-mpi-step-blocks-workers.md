# With `--launcher mpi` under Slurm, the daemons' step blocked the job's own `srun`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** An `srun` without `--overlap` did not start.
- **Cause:** `mpirun` starts its daemons with an `srun` that takes the nodes' cores for itself.
- **Fix:** `mpirun` gets `SLURM_OVERLAP` and `SLURM_WHOLE`, as the default launcher has the options.
- **Test:** `tests/cluster/lifecycle/test_slurm_nodes.py::test_mpi_launcher_leaves_the_cores_to_the_steps_of_workers`; seen to
  fail without the fix.
- **Cost:** None known.
