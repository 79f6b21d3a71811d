# The pause of an unrelated node stalled reads of a closed file for 8 s

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The file had a hole, and once had a killed appender (2 of 2 runs).
- **Cause:** [The fix for paused appenders](core-follower-reads-zeros-of-paused-append.md) took any dead writer for
  an evicted one, and waited for every node in its grace period.
- **Fix:** The inode lists its evicted appenders, and a read waits only for those. [A later
  fix](core-follower-reads-zeros-after-grace-period.md) removed the list and the wait.
- **Test:** `FollowingTest.ReadDoesNotWaitForAPausedNodeThatIsNoWriter` in `tests/unit/fs`.
- **Cost:** None.
