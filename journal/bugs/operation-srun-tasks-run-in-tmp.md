# Tasks that `srun` should start in the store ran in `/tmp`, and the job succeeded

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** From a login host, with grouped options (`-lDDIR`), in a later component of a heterogeneous
  step, and from a nested `srun` with `--no-preload`.
- **Cause:** The wrapper knew only the mounts of its own host, parsed one letter and one component, and
  existed only on the launching host.
- **Fix:** It falls back to the nearest node's path, parses groups, refuses such a component, and is installed
  on every node.
- **Test:** `tests/cluster/lifecycle/test_slurm_directories.py::test_tasks_run_in_their_directory`; seen to fail without
  the fix. So were `test_directory_of_a_later_component_is_refused` and
  `test_root_directory_fails_on_a_launching_host_without_a_node`.
- **Cost:** None known; not measured.
