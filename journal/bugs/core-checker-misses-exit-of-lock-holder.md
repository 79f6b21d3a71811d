# The simulator's lock check can reject a shared lock whose conflicting holder has crashed

State: fixed

- **Found by:** the simulator.
- **Symptom:** Seed 113023 of one build. The last node granted a shared lock 7 s after the crash of the other
  member, which had an exclusive one.
- **Cause:** The last node ignores the locks of a peer whose exit was reported, and the check counted a daemon as
  dead only from the view that says so. No running process held the lock.
- **Fix:** The history records the exits that a sole survivor knows of. The seed then passed with the same digest.
- **Test:** `LockCheckTest.SoleSurvivorIgnoresALockOnlyAfterItsHoldersExit`.
- **Cost:** None.
- **Failed attempts:** Recording only the other member's exit missed that of an evicted node (1 of 40,000 seeds).
