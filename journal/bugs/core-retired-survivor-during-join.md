# A retired node serves nothing if the other member dies silently while a third joins

State: open

- **Found by:** reading the code.
- **Symptom:** The node with a failed disk has proposed the join, and its peer dies within that round trip. Nothing
  is staged out until the peer is restarted on its host.
- **Cause:** The join withdraws the retired node's copies. The silent member and the new one could change them
  without a quorum, so [an abstention](core-death-during-change-of-two.md) does not keep them current.
- **Fix:** None built. The new node would also have to refuse replication while it abstains.
- **Test:** `ExpectedFailureTest.RetiredSurvivorServesReadsAfterADeathDuringAJoin` in `tests/membership`.
- **Cost:** None.
