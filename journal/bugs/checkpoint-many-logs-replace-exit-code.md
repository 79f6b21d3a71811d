# More than 64 logs replace COMMAND's exit code with 123

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 65 ranks each appended to a log after the last marker, and COMMAND exited with 99. The job exited with 123, reported
  every committed file as failed, and copied the whole checkpoint to the partial directory.
- **Cause:** The list of uncommitted paths travelled in one reply, so it was limited to 64. Beyond that, it stood for the whole directory.
- **Fix:** The list has no limit, and is read in pages. If its length changes in between, the reading starts again.
- **Test:** `LogsOfSeveralMessagesKeepTheExitCode` in `tests/unit/staging/large_checkpoint_test.cc`.
- **Cost:** `AdvanceDrain` and its reply each have one more field.
- **Failed attempts:** None.
