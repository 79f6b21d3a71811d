# A COMMAND that exited with 0 after `SIGTERM` gave exit code 0 and a report that did not verify

State: fixed

- **Found by:** CI.
- **Symptom:** Seen in 5 of 336 seeded jobs, whose signal came just before the exit. All files were in the archive.
- **Cause:** `mayfly run` promised COMMAND's exit code, and `verify` promised to fail after a termination signal. A
  finished program cannot be told from one whose handler exits early with 0.
- **Fix:** A job with a stage-out or a checkpoint exits with 143 whenever its report says that it is unfinished.
- **Test:** `tests/cluster/staging/test_job_reports.py::test_running_and_cancelled_job_does_not_verify`.
- **Cost:** A program that finishes just after the signal gives 143 too. The summary still has COMMAND's code.
- **Failed attempts:** Reasoned and rejected: a verifying report would be wrong for a handler that exits early.
