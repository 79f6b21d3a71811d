# A read of a hole in an unlinked file waits for slow writes again and again

State: fixed

- **Found by:** the simulator (seed 86174 of commit cbe1bf8).
- **Symptom:** In a full store, a read gave `EIO` without any fault, while one write after another waited for space.
- **Cause:** The read waited for the writes in flight. Meanwhile a poll of the orphan ended the node's hold, which
  made the read forget that wait and repeat it for the next write.
- **Fix:** The size below which holes are final lasts until a truncate, not until the end of the hold. [Other
  waits can still add up](core-read-waits-for-consecutive-writes.md).
- **Test:** `FollowingTest.WaitForAHoleIsRepeatedAfterATruncateButNotAfterAPoll` in `tests/unit/fs`.
- **Cost:** None.
