# `--min-nodes` does not exclude a dead Slurm node with a user's `--exclude` or with MPI

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A node of the job was dead, and Slurm had not noticed. `mayfly run --min-nodes` exited with 121 if it
  had `--launcher-arg=--exclude=NODE` or `--launcher mpi`.
- **Cause:** `make_launch_commands` (`src/launcher/launch_commands.cc`) appends the user's `--exclude` after that of
  the retry, and `srun` uses only the last. `may_omit_nodes` (`src/launcher/launch_monitor.cc`) allows a retry only
  with the Slurm launcher.
- **Fix:** None was attempted, for lack of time.
- **Test:** `tests/cluster/test_min_nodes.py::test_dead_slurm_node_is_excluded_with_launcher_options`. Both cases are
  expected to fail.
- **Cost:** None.
