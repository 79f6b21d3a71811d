# A step that outlives the store is not checked for lost nodes, and runs no epilog

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A background `srun` continued after the teardown, lost a node and exited with 0. The user's `--epilog`
  does not run either.
- **Cause:** The epilog is a link in the state directory, which the teardown removes. `srun` silently skips a script
  that is missing.
- **Fix:** The scripts are `/proc/self/fd/N` for two descriptors of the program, which `srun` inherits and passes on, as it does the
  file with the step's nodes. The path selects the role, since `_run_srun_script` passes it as `argv[0]`. That deletes both links. An installed
  link beside the program would have worked too, but needs each package and each build directory to have it.
- **Test:** `tests/cluster/lifecycle/test_slurm_steps.py::test_step_that_outlives_the_store_runs_its_epilog`.
- **Cost:** None.
