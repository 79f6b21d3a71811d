# One pause made a follower read zeros for an append that succeeded

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Two nodes appended to logs, and one was paused until 1 s after its eviction. A follower got zeros in
  4 to 6 of 8 logs (3 of 3 runs).
- **Cause:** The wait for writes in flight ended at the eviction. After its rejoin, the node filled its reserved
  range.
- **Fix:** A read that finds a hole in an appended file with an evicted writer waits during the grace period, and
  for the writes of a node that has rejoined. The tester's case then showed no zeros in 5 runs. [The fix for longer
  pauses](core-follower-reads-zeros-after-grace-period.md) has replaced this one.
- **Test:** `AppendTest.PausedAppendGetsANewRange` in `tests/unit/fs`.
- **Cost:** See that fix.
