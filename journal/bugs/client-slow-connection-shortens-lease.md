# A process that had waited for its connection lost the mirror for good

State: fixed

- **Found by:** reading the code for [CI's failure of a fast path](client-mount-changes-end-fast-path.md).
- **Symptom:** If the daemon's greeting took 2 s, each later `stat` of that process sent a request. From 300 ms on, each `stat` of a directory did. The results were right.
- **Cause:** The bound of the [offset between the two clocks](client-time-namespace-stale-read.md) includes the wait for the greeting, and is never measured again.
  A busy node on which many processes start together has such waits.
- **Fix:** The greeting names the daemon's time namespace. In the same namespace the offset is 0.
- **Test:** `test_slow_connection_does_not_shorten_the_lease`, which fails without the fix.
- **Cost:** One `statx` for a connection that has taken over 1 ms. In another time namespace, or on a kernel without them, the measured bound stays.
