# The daemons ended a job whose launching host was silent for `--silence-timeout` while its workers computed

State: fixed

- **Found by:** a review of the design (a model).
- **Symptom:** After 300 s by default, they staged out, cancelled or requeued the job, and discarded all other files.
- **Cause:** Silence without client I/O counted as the host's death.
- **Fix:** The timeout applies only once the supervisor of every member on another host has answered that no worker
  runs there. Without a scheduler, a worker is recognized only by its `MAYFLY_ROOT` or an overwritten environment.
- **Test:**
  `tests/cluster/lifecycle/test_job_batch_host.py::test_computing_workers_outlast_a_silence_longer_than_the_timeout`, seen to
  fail without the fix, and `PlanTest.WaitsForConfirmationThatIdleWorkersHaveEnded`.
- **Cost:** One query to each supervisor every 10 s while the host is silent. If that host is dead and a worker
  never exits, the job lasts until the scheduler removes the host or ends the job.
- **Failed attempts:** Asking `squeue` for steps worked only under Slurm, took a failed query for the absence of
  workers, and could not tell the workers' `mpirun` from the daemons'.
  The first scan required the job's variable, and missed workers that set their process title; an independent
  tester (a model) found that. Now any younger process of the user counts unless it names another job.
