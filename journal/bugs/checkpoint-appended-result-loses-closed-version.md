# A commit lacks the closed version of a result once a duplicate of its appending descriptor is closed

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** After `exec 3>> table; echo row >&3`, a marker and a kill, the restart publishes no version of the file
  unless one had a precopy. All its bytes are in `.mayfly-partial`, and the resumed job exits with 123.
- **Cause:** `CloseTracker::record_close` discards the offset of the first append at a close without a release, because
  that close may have ended a later version.
- **Fix:** None has been tried, for lack of time. A poll would have to report both that offset and the close.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_limits.py::test_restart_publishes_the_closed_version_of_an_appended_result`,
  expected to fail.
- **Cost:** None.
