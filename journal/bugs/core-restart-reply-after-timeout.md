# A restarted daemon can wait forever for the name of its predecessor

State: fixed

- **Found by:** `test_restart_replaces_a_member_after_a_restart_that_never_joined`, which failed in every run on one core.
- **Symptom:** One of the last two members is restarted twice, and the other never hears from the first of those daemons.
  The store stays read-only.
- **Cause:** The reply to a renewal [names the predecessor](core-restart-with-stale-node-table.md). A leader without a
  quorum sent it after `lease_duration`, when the call had just timed out. With more cores, the first restart usually
  sends its own proof before it dies. In the unit test the daemon got the reply from itself, with an address that a real one lacks.
- **Fix:** The leader replies to such a sender after half of `lease_duration` at the latest.
- **Test:** `LastVoterTest.RestartReplacesAMemberAfterOneThatProvedNoExitOfIt`, whose fixture now has addresses. It was seen
  to fail without the fix. The cluster test passed 20 of 20 runs on one core.
- **Cost:** None.
- **Failed attempts:** None.
