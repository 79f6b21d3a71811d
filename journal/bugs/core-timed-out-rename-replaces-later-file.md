# A rename that had given `EIO` could take effect later, and replace a newer file

State: fixed

- **Found by:** an independent tester (a model), from the source. The test reproduces it.
- **Symptom:** Both holders of the source name's shard are away for longer than `--io-timeout`. The `rename` gives
  `EIO`, and the program writes a new file under the target name. When the holders returned, the rename replaced it.
- **Cause:** A rename is repeated without a deadline, because its guards of the directories must last until its
  outcome is known. So is the link that publishes an S3 object.
- **Fix:** The target's primary latches and recalls the name, and then asks the requester whether its caller still waits
  (`IsChangeAwaited`). If not, or if that node was evicted, it refuses. A link that replaces an S3 object does the same.
- **Test:** `TimedOutRenameTest` and `UnnamedFilesTest.LinkThatHasTimedOutReplacesNoLaterFile` in `tests/unit/fs`.
- **Cost:** One more round trip for each rename and each PUT that replaces an object. If the requester pauses just then, both
  names wait for its eviction. The protocol version is 4.
- **Rejected:** Cancelling the request at its deadline. A paused primary can execute it before the cancellation arrives, and a
  prepared transaction would go on.
