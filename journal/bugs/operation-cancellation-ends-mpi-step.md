# With `--launcher mpi` under Slurm's `proctrack/cgroup`, a cancellation ends the daemons at once

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** The job exits with 125, and what is not yet in the archive is lost.
- **Cause:** Probably, Open MPI's daemons are the step's tasks and exit at `SIGTERM`, and Slurm then kills the
  step's other processes.
- **Fix:** None. The default launcher is not affected.
- **Test:**
  `tests/cluster/test_job_signals.py::test_checkpoints_are_published_after_scancel_with_the_mpi_launcher`. It
  is expected to fail.
- **Cost:** None.
