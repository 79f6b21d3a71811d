# One crash and two pauses left three nodes read-only, and files unreadable

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** One node was evicted for a pause, and a second crashed while the third paused for 3 s.
- **Cause:** The supervisor gave up its exit notice after 2 s, and the last voter admits nobody without it. A
  notice also counted as delivered once it had been forwarded, in a message that may be lost.
- **Fix:** The supervisor repeats the notice, at least every 2 s, until a member with a lease shows the
  eviction or the last voter has it.
- **Test:** `LastVoterTest.ExitNoticeOutlastsAPauseOfTheLastVoter` in `tests/unit/membership`. It failed while the
  simulated supervisor had the old timeout.
- **Cost:** None.
