# A commit lacks the closed version of a result once a duplicate of its appending descriptor is closed

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** After `exec 3>> table; echo row >&3`, a marker and a kill, the restart publishes no version of the file
  unless one had a precopy. All its bytes are in `.mayfly-partial`, and the resumed job exits with 123.
- **Cause:** `CloseTracker::record_close` discards the offset of the first append at a close without a release, because
  that close may have ended a later version.
- **Fix:** None by default, because the store cannot tell this file from a half-written one. A start with a matching
  `--allow-unclosed` publishes all its bytes, also after a start that has failed.
- **Test:**
  `tests/cluster/checkpoint/test_checkpoint_limits.py::test_restart_publishes_the_closed_version_of_an_appended_result`,
  expected to fail.
  `tests/cluster/checkpoint/test_unclosed_results.py::test_resumed_job_fails_until_the_pattern_publishes_the_result` has
  the pattern.
- **Cost:** None.
