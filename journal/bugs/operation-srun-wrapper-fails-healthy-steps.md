# A step with a closed standard stream or a reset `PATH` failed in the wrapper of `srun`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `srun echo hi >&-` exited with 137 and `its tasks on hi,e0 may not have finished`. In a job that had a
  node without a daemon, `PATH=/absent /usr/bin/srun` failed with `scontrol exited with status 127`.
- **Cause:** The file for the step's nodes got the closed descriptor, so the tasks' output overwrote it. Only the prolog
  and the epilog added Slurm's directory to `PATH`.
- **Fix:** The wrapper opens `/dev/null` for closed streams. All three extend `PATH` for their queries, and restore it
  for `srun` and the user's scripts.
- **Test:**
  `tests/cluster/lifecycle/test_slurm_steps.py::test_steps_run_with_closed_streams_and_any_path_beside_a_node_without_a_daemon`.
- **Cost:** Three `fcntl` calls for each step.
