# With `--launcher mpi` under Slurm's `proctrack/cgroup`, a cancellation ended the daemons at once

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The job exited with 125, and what was not yet in the archive was lost.
- **Cause:** Open MPI's daemons are the step's tasks and exit at `SIGTERM`, and Slurm then kills the step's other
  processes. The `srun` of `mpirun` kills the step at that signal too.
- **Fix:** Open MPI's launch agent is a Mayfly process that outlives all its descendants. All ranks run in that
  step, and the launch monitor ends its `srun` after bring-up, as with the default launcher. Open MPI 5 and a
  user's agent needed [a further fix](operation-cancellation-ends-step-of-other-mpi-agents.md).
- **Test:**
  `tests/cluster/lifecycle/test_job_signals.py::test_checkpoints_are_published_after_scancel_with_the_mpi_launcher`; seen to
  fail without the fix. `test_store_of_the_mpi_launcher_removes_itself_at_the_end_of_the_job` in
  `tests/cluster/lifecycle/test_slurm_nodes.py` shows that the daemons get the signal.
- **Cost:** One more process on each node. `launcher.log` has the message of `mpirun` about its `srun`.
- **Failed attempts:** The first agent did not pass `SIGTERM` on. `proctrack/cgroup` signals only tasks, so the
  daemons of `mayfly up` ran until `SIGKILL` and left their mounts.
