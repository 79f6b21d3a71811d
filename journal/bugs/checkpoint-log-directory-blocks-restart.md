# A `--log-dir` in the checkpoint's `ARCHIVE_DIR` prevents every restart

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The first job ran, and each restart exited with 122 (3 of 3 runs).
- **Cause:** The logs were restored and listed in the manifest, and then changed.
- **Fix:** The command line is refused, before anything is created.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_limits.py::test_log_directory_within_the_checkpoint_is_refused`.
- **Cost:** Such a job needs another `--log-dir`.
- **Failed attempts:** Leaving the directory out of the restore, like a report, was rejected without a trial: it can be
  `ARCHIVE_DIR` itself, or hold the program's own files.
