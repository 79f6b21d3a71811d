# A rename that has given `EIO` can take effect later, and replace a newer file

State: open

- **Found by:** an independent tester (a model), from the source. The test reproduces it.
- **Symptom:** Both holders of the source name's shard are away for longer than `--io-timeout`. The `rename` gives
  `EIO`, and the program writes a new file under the target name. When the holders return, the rename replaces it.
- **Cause:** A rename is repeated without a deadline, because its guards of the directories must last until its
  outcome is known. So is the link that publishes an S3 object.
- **Fix:** None tried. At its deadline it could be cancelled like other requests, and keep its guards until a
  transaction that has already begun has ended.
- **Test:** `ExpectedFailureTest.RenameThatHasTimedOutReplacesNoLaterFile` in `tests/fs`.
- **Cost:** None.
