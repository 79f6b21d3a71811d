# The delay of a repeatedly evicted node's rejoin can outlast the grace period of its locks

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A daemon is paused five times for 3.5 s, each within 60 s of the last, while another node waits for its `flock`.
  The fifth time the lock is revoked and the holder's session gets `EIO`, although the node was running for most of the 8 s.
- **Cause:** The delay before a rejoin doubled up to 16 s, and the node counts as silent meanwhile.
- **Fix:** The delay ends at 4 s. A node with a bad link is kept out by its measurement, not by this delay.
- **Test:** `RejoinTest.RepeatedShortPausesRevokeNoLock` in `tests/unit/fs`.
- **Cost:** A node that pauses again and again can stall calls for 2 s in every 6, instead of every 18.
