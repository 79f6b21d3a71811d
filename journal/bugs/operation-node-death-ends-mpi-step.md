# With `--launcher mpi` under Slurm's `proctrack/cgroup`, one node's death ended all daemons

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The job exited with 125, and lost its last results.
- **Cause:** The `srun` that `mpirun` starts lacked `--no-kill`.
- **Fix:** The launcher gets `SLURM_NO_KILL=set`.
- **Test:**
  `tests/cluster/lifecycle/test_slurm_nodes.py::test_store_of_the_mpi_launcher_survives_the_removal_of_a_node`; seen to
  fail without the fix.
- **Cost:** None known; not measured.
- **Failed attempts:** With the value 1, bring-up failed.
