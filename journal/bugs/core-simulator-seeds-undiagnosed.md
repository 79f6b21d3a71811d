# Four of 95,000 simulator seeds failed

State: fixed

- **Found by:** the simulator, at commit 71bd1ff.
- **Symptom:** Seed 134294: a closed, unlinked file still existed. Seed 147051: a synced file had a lost writer.
  Seed 153469: a closed file counted as unclosed. Seed 168246: an allocation got `ENOSPC` 1.2 s after a disk had
  regained its capacity.
- **Cause:** 168246 was [a bug of the store](core-fallocate-trusts-stale-sample.md), and the others were gaps in the
  checks. 134294: the final checks began 15 ms after the rejoin of the file's last user, before the next poll of the
  orphan, because the quiet time had passed during its absence. 147051: a node resumed as a sole survivor and closed
  the file, which reports no sync; the survival ended before the task that records it had run. 153469: an `O_CREAT |
  O_TRUNC` open of the file was in flight on the observer's node. It later gave `EROFS`, so the history did not name
  its file.
- **Fix:** The quiet time follows the last rejoin. An operation's own record of a survival counts. A refused create
  with `O_TRUNC` counts as unclosed on its node until it returns. 147051 and 153469 then passed with the same
  digests, and 134294 with later final checks.
- **Test:** `FileChecksTest.CloseOnASoleSurvivorReportsNoSync` and
  `RefusedTruncateIsUnclosedOnlyOnItsNodeAndUntilItReturns`. The quiet time has no test but the seed.
- **Cost:** None.
