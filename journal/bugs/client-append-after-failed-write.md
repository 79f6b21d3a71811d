# With `--write-behind`, an append succeeded after a deferred write had failed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Reasoned from the source.
- **Cause:** Appends and allocations waited for the queue, but ignored its error.
- **Fix:** They return it, as a write does.
- **Test:** `FailureReachesEveryLaterCallAndMarksTheFile` in `tests/unit/fs/write_behind_test.cc`.
  It was not run without the fix.
- **Cost:** None.
