# A step that outlives the store is not checked for lost nodes, and runs no epilog

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A background `srun` continued after the teardown, lost a node and exited with 0. The user's `--epilog`
  does not run either.
- **Cause:** The epilog is a link in the state directory, which the teardown removes. `srun` silently skips a script
  that is missing.
- **Fix:** None yet. The link's name selects the program's role, so the path of `mayfly` itself cannot replace it. An
  installed link beside the program would outlive the store.
- **Test:** `tests/cluster/lifecycle/test_slurm_steps.py::test_step_that_outlives_the_store_runs_its_epilog`. It is
  expected to fail.
- **Cost:** None.
