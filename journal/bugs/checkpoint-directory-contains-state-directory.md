# A job hung if its checkpoint's archive directory contained the state directory

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `mayfly run --state-dir DIR --checkpoint /state DIR` never started COMMAND.
- **Cause:** The restore read the state directory, with the store's own mount. Only a `--stage-in` was checked for a source that contains a mount.
- **Fix:** A `--state-dir` or `--mount` within `ARCHIVE_DIR` is refused before bring-up, as a `--log-dir` was.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_limits.py::test_store_directory_within_the_checkpoint_is_refused`.
- **Cost:** None.
