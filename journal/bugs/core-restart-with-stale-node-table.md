# A restart of one of the last two members can leave the store read-only

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** Rank 0 is cut off and misses a restart of rank 1. Rank 1 later dies silently, and is restarted on its
  host after rank 0's link has returned. In 7 of 13 runs the store stayed read-only, and another restart did not
  help.
- **Cause:** From the code: `find_running_store` takes the node table of one random supervisor. Rank 0's is stale,
  so the new daemon proves the exit of an older incarnation than the member's. The next restart proves only that of
  the daemon that never joined.
- **Fix:** None tried. The tables of all supervisors could be merged, and a proven exit could cover the earlier
  incarnations on its host.
- **Test:** `ExpectedFailureTest.RestartReplacesAMemberAfterOneThatProvedNoExitOfIt` in `tests/membership` shows
  that the next restart fails. The choice of the stale table has no test.
- **Cost:** None.
