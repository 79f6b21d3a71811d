# A log in the checkpoint's `ARCHIVE_DIR` was replaced by a commit, or prevented every restart

State: fixed

- **Found by:** a developer (a model), while fixing [a similar bug](staging-recovery-replaces-job-log.md).
- **Symptom:** With `mayfly run --checkpoint /state DIR ... >> DIR/job.log`, each restart exited with 122. If the program also wrote
  `/state/job.log`, the commit replaced the log, and the job exited with 0.
- **Cause:** Checkpoints were exempt from the rule for logs. The log was restored, and the manifest listed its state at that time.
- **Fix:** The exemption is gone: the restore leaves the log out, and a state with its path is not committed. A restart is refused if the manifest
  already lists the log, because its first commit would remove that file.
- **Test:** The three tests with `checkpoint` in their names in `tests/cluster/staging/test_job_logs.py`.
- **Cost:** A program that writes the log's path in its checkpoint directory now exits with 123.
