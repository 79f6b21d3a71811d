# A requeued job took over the checkpoint of another, suspended job

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The suspended job resumed, could not commit, and exited with 123 (3 of 3 runs).
- **Cause:** `SLURM_RESTART_COUNT` made the restart ignore every lock.
- **Fix:** The lock file names the Slurm job. A requeued job ignores only its own, and one without an owner, as the
  previous release wrote.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_restarts.py::test_requeued_job_ignores_only_its_own_lock`; seen to fail
  without the fix.
- **Cost:** The lock file has a second field.
