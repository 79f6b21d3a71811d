# A restart of one of the last two members can leave the store read-only

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Rank 0 is cut off and misses a restart of rank 1. Rank 1 later dies silently, and is restarted on its
  host after rank 0's link has returned. In 7 of 13 runs the store stayed read-only, and another restart did not
  help.
- **Cause:** From the code: `find_running_store` takes the node table of one random supervisor. Rank 0's is stale,
  so the new daemon proves the exit of an older incarnation than the member's. The next restart proves only that of
  the daemon that never joined.
- **Fix:** The reply to a renewal names the incarnation that is a member, and its address. The new daemon proves its
  exit if that address is on its own host and refuses a connection. The voters keep every reported exit, not only
  the latest.
- **Test:** `test_restart_replaces_a_member_after_a_restart_that_never_joined`, and
  `LastVoterTest.RestartReplacesAMemberAfterOneThatProvedNoExitOfIt` in `tests/unit/membership`.
- **Cost:** One more field in the reply.
- **Failed attempts:** Binding the old port as the proof took 60 s, because the dead daemon's connections linger.
