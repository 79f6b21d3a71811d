# One node's reboot, or the death of `srun`, made Slurm kill the daemons of all nodes

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With `ReturnToService=2`, a node that came back within `SlurmdTimeout` ended the whole step, in
  every run. Killing `srun` alone did the same. In 1 of 76 test nights, the `srun` of a resumed batch host
  cancelled the daemons of the requeued job.
- **Cause:** In Slurm 22.05 (`src/api/step_launch.c`), `srun` aborts its step after an I/O error with any
  node, whatever `--no-kill` says. Its helper process cancels the step when `srun` dies.
- **Fix:** The monitor stops and then kills `srun` and its helper as soon as the store is ready; the tasks
  need neither. If the teardown leaves a supervisor, the monitor cancels the step, unless Slurm has removed
  its host from the job.
- **Test:** `tests/cluster/lifecycle/test_slurm_nodes.py::test_daemons_do_not_depend_on_srun`; seen to fail without the
  fix. The tester's reboot under real Slurm now keeps the store. `test_down_has_slurm_end_a_stopped_daemon`
  covers the cancellation.
- **Cost:** A job ends 2.8 s later (4 runs), while `slurmstepd` tries to reach `srun`. The monitor holds the
  ports of `srun`, because another `srun` there would take the step's messages for its own.
  Supervisors log to `node-RANK.log` under Slurm. Outside a job, `srun` holds the allocation, so it
  stays, and can still end the step.
- **Failed attempts:** Not built: a stopped `srun` resumes at Slurm's `SIGCONT`, just before the grace period,
  and one step for each node needs 256 `srun` processes.
