# An archive outage of 15 minutes discarded the only copy

State: fixed

- **Found by:** a reviewer (a model), by reading.
- **Symptom:** Exit code 123 and teardown, with hours of the allocation left.
- **Cause:** `--archive-timeout` had a default of 15 minutes.
- **Fix:** Without that option, the copying waits until 5 s before the job's end. See [archive-wait.md](../archive-wait.md).
- **Test:** `FinalStageOutTest.Default*`, for `mayfly run` and for the daemons; `test_wait_lasts_until_the_job_ends` and
  `test_down_ends_the_wait` in `tests/cluster/staging/test_archive_faults.py`.
- **Cost:** A job whose archive stays full keeps its nodes until its time limit.
