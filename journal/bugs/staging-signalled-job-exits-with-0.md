# A COMMAND that exits with 0 after `SIGTERM` gives exit code 0 and a report that does not verify

State: open

- **Found by:** CI.
- **Symptom:** Seen in 5 of 336 seeded jobs, whose signal came just before the exit. All files are in the archive.
- **Cause:** `mayfly run` promises COMMAND's exit code, and `verify` promises to fail after a termination signal. A
  finished program cannot be told from one whose handler exits early with 0.
- **Fix:** none: either change breaks one of the two promises, and a verifying report would be wrong for the second
  program.
- **Test:** `tests/cluster/test_staging_known_bugs.py::test_job_that_exits_with_0_after_sigterm_verifies`, an
  expected failure.
- **Cost:** none.
