# With `--launcher mpi`, a node that dies while Open MPI starts fails the bring-up despite `--min-nodes`

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** Exit code 121 with `missing at the deadline: rank 0`, although that rank's host is healthy: 8 of 44 power
  failures in the first 0.7 s, with versions 4 and 5, and 0 of 21 with the Slurm launcher.
- **Cause:** `mpirun` starts no rank until all its daemons have reported. The launch monitor repeats a launch only after
  the launcher's exit.
- **Fix:** None; it was not tried. The monitor would have to end `mpirun` and its step if no rank reports for half of the
  deadline, and launch again, so that `srun` names the dead node. That could fail a launch that is merely slow.
- **Test:** `tests/cluster/lifecycle/test_min_nodes.py::test_node_that_dies_while_open_mpi_starts_is_excluded`, expected to fail.
- **Cost:** None.
