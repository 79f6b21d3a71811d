# A node with an MTU mismatch is evicted after about 21 s instead of 10 if it is sending a backlog

State: open

- **Found by:** the fix of [the evicted holder of a hot file](core-hot-file-evicts-its-holder.md), whose cost it is.
- **Symptom:** A node stops receiving large packets while its replies saturate its link. Calls that need it wait for about 21 s.
- **Cause:** An overflowing queue can also drop every echo for seconds, so the verdict must recur four times.
- **Fix:** None built. A backlog explains lost replies but not lost requests, so the peer could say whether any request has arrived. But a new
  connection's handshake needs the saturated direction too. At the loss of a third that was seen on 256 machines, one of 255 reporters
  would then evict the holder (estimated, not run).
- **Test:** `ExpectedFailureTest.FaultyNodeWithABacklogIsEvictedInTime` in `tests/unit/membership`.
- **Cost:** None.
