# Stage-out changes the mode of some existing sticky directories

State: open

- **Found by:** a developer (a model).
- **Symptom:** If the store's directory is read-only, an existing one of mode 1700 or 1755 becomes 500 or 555.
- **Cause:** The sticky bit marks a read-only directory that is still being filled.
- **Fix:** none yet. `mkdir` can set no other marker atomically, and a `chmod` after it clears an inherited setgid
  bit for users outside the group.
- **Test:** `tests/cluster/staging/test_staging_known_bugs.py::test_existing_sticky_directory_keeps_its_mode`, an expected
  failure.
- **Cost:** none.
- **Failed attempts:** A hidden marker file beside the directory, created before it, passed that test. But an
  interrupted stage-out must leave it, and publishing a saved directory must create it, which failed
  `InterruptionStopsTheJobAndLeavesNoTemporaryFile` and `PassPublishesNothingAndFinalStageOutTransfersNoData`.
