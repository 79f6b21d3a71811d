# A follower reads zeros for an append whose node is away for longer than the grace period

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** As [after a short pause](core-follower-reads-zeros-of-paused-append.md), if the node returns over 8 s
  after its eviction, or is one of the last two members. The final file is right.
- **Cause:** The reader cannot tell that node from a dead one, whose range is never filled.
- **Fix:** None built. Each option breaks another promise. If the read fails or waits, a silent death makes the
  log's later records unreadable, also for the stage-out. If the append fails or takes a new range, a mere pause
  leaves zeros in the final file.
- **Test:** `ExpectedFailureTest.ReadShowsNoZerosForAnAppendThatResumesAfterTheGracePeriod` in `tests/fs`.
- **Cost:** None.
