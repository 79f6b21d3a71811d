# The simulator's lock check can reject a shared lock whose conflicting holder has crashed

State: open

- **Found by:** the simulator.
- **Symptom:** Seed 113023 of one build. The last node granted a shared lock 7 s after the crash of the other
  member, which had an exclusive one.
- **Cause:** Inferred from the trace: the last node ignores the locks of a peer whose exit was reported, and the
  check counts a daemon as dead only from the view that says so. No running process held the lock.
- **Fix:** None tried. The history would need the time of each exit report.
- **Test:** None: the seeds change with the code. `SurvivorLocksTest.LockOfAnExitedPeerDoesNotExclude` requires the
  grant.
- **Cost:** None.
