# `--min-nodes` did not exclude a dead Slurm node with a user's `--exclude` or with MPI

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A node of the job was dead, and Slurm had not noticed. `mayfly run --min-nodes` exited with 121 if it
  had `--launcher-arg=--exclude=NODE` or `--launcher mpi`.
- **Cause:** `make_launch_commands` (`src/launcher/launch_commands.cc`) appended the user's `--exclude` after that of
  the retry, and `srun` uses only the last. `may_omit_nodes` (`src/launcher/launch_monitor.cc`) allowed a retry only
  with the Slurm launcher.
- **Fix:** The user's exclusions are expanded, merged with the failed nodes, and subtracted from the step's size.
  `mpirun` gets `--leave-session-attached`, without which it discards the output of `srun` that names the failed node,
  and then `--host` with the other nodes.
- **Test:** `tests/cluster/lifecycle/test_min_nodes.py::test_dead_slurm_node_is_excluded_with_launcher_options`. It failed without
  the fix.
- **Cost:** One to three calls of `scontrol` before such a launch, which do not contact the controller.
- **Failed attempts:** An independent tester (a model) found two regressions of the first fix, which both failed the
  bring-up. It read an `--exclude` file with `scontrol show hostlist`, which takes comments for names. And it took the
  lines that `squeue` prints for a heterogeneous job for one expression
  (`test_store_has_the_nodes_of_its_component_of_a_heterogeneous_job`).
  With `mpirun`, it also gave the dead node no rank, and left the session directories of the aborted launch. All
  launches of a store now use the same ones.
