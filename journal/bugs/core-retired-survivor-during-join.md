# A retired node serves nothing if the other member dies silently while a third joins

State: fixed

- **Found by:** reading the code.
- **Symptom:** The node with a failed disk has proposed the join, and its peer dies within that round trip. Nothing
  is staged out until the peer is restarted on its host.
- **Cause:** The join withdraws the retired node's copies. The silent member and the new one could change them
  without a quorum, so [an abstention](core-death-during-change-of-two.md) does not keep them current.
- **Fix:** The view that adds a third member withdraws no copy. The next one does, and has no quorum during an
  abstention.
- **Test:** `SoleSurvivorTest.RetiredSurvivorServesReadsAfterADeathDuringAJoin` and the test after it, in
  `tests/unit/membership`. Not tried on real daemons, where the window is one round trip.
- **Cost:** One more view, and a new field in `ViewChange`.
