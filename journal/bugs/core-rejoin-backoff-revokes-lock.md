# The delay of a repeatedly evicted node's rejoin can outlast the grace period of its locks

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A daemon is paused five times for 3.5 s, each within 60 s of the last, while another node waits for its `flock`.
  The fifth time the lock is revoked and the holder's session gets `EIO`, although the node was running for most of the 8 s.
- **Cause:** The delay before a rejoin doubles up to 16 s, and the node counts as silent meanwhile.
- **Fix:** None was tried, for lack of time. A lower limit would let a flapping node stall its shards more often.
- **Test:** `ExpectedFailureTest.RepeatedShortPausesRevokeNoLock` in `tests/unit/fs`.
- **Cost:** None.
