# The daemons end a job whose launching host is silent for `--silence-timeout` while no worker does I/O

State: open

- **Found by:** a review of the design (a model).
- **Symptom:** After 300 s by default, they stage out, cancel or requeue the job, and discard all other files.
- **Cause:** Silence without client I/O counts as the host's death.
- **Fix:** None. Without a scheduler, nothing tells a dead host from a paused one, and waiting for ever would
  never save the results. Under Slurm, the option is the documented bound when Slurm does not remove the host.
  A larger value avoids the case.
- **Test:**
  `tests/cluster/test_job_batch_host.py::test_computing_workers_outlast_a_silence_longer_than_the_timeout`. It
  is expected to fail.
- **Cost:** None.
