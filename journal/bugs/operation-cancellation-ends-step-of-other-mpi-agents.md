# With Open MPI 5 or a launch agent of the user, a cancellation ended the daemons at once

State: fixed

- **Found by:** a review of [the fix for Open MPI 4](operation-cancellation-ends-mpi-step.md) (a model).
- **Symptom:** After `scancel` under Slurm's `proctrack/cgroup`, the archive had none of six results.
- **Cause:** Mayfly set its launch agent only for Open MPI 4, and only if the user had set none.
- **Fix:** It sets the variables of both versions, and puts its agent before the user's, in the environment and in the
  arguments of `mpirun`.
- **Test:** The cases `agent`, `agent_variable` and `version_5` of
  `tests/cluster/lifecycle/test_job_signals.py::test_checkpoints_are_published_after_scancel_with_the_mpi_launcher`; seen to
  fail without the fix. CI lacks Open MPI 5, so the last one was run by hand with 5.0.11, as were the tests of a
  removed node, of the workers' cores, of the job's end and of `--min-nodes` under Slurm.
- **Cost:** In a Slurm job, an agent in a parameter file of Open MPI is overridden, now also in version 5.
