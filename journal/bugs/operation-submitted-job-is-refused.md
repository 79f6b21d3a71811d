# The check of the mount ended a job that COMMAND had submitted

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After `mayfly run -- sbatch next.sh` on a login host, the next job's shell exited with 125, in every run.
  So did a program of a job that another job had submitted, if it unset `SLURM_JOB_ID`.
- **Cause:** A regression of [the check on every host](operation-rebooted-node-exposes-local-disk.md). A submitted job
  inherits its variables, and outside a job there was no job id to compare.
- **Fix:** `ENVIRONMENT=BATCH`, which `sbatch` sets, identifies another job if `mayfly run` has none. The first process of
  another job empties the checked path for its descendants. It edits the environment in place, since bash replaces `unsetenv`.
- **Test:** `tests/cluster/lifecycle/test_worker_start.py::test_submitted_job_starts`.
- **Cost:** None.
