# Suspected: an append whose reply an eviction loses is repeated after a hole was punched over it

State: fixed

- **Found by:** reasoning about the fix of [a related bug](core-interrupted-append-misjudges-its-range.md). It was listed as a known issue without a test.
- **Symptom:** None could be produced. The suspicion: a node's append is stored, the node is evicted before the reply arrives, and another
  node punches a hole over all of it. The first node would then take its range for one that it never filled, and append again.
- **Cause:** The premise is wrong. The returning node first repeats its `WriteData` under the old lease id, and gets the stored reply. That
  reply is replicated with the data, and expires only after its sender has finished the request. The append succeeds once, before the hole.
- **Fix:** No change of the code. A first attempt recorded the end of each hole beside the inode and gave `EIO` for an empty range below it. Its
  test passed the faulty case without reaching the new code, and it would have failed appends that had stored nothing, so it was dropped.
- **Test:** `AppendTest.StoredAppendWithoutAReplyIsNotRepeatedAfterAHoleWasPunchedOverIt`, also with a failover of the chunk's shard, beyond the
  grace period and after an expiry of retry slots. The planted bug `retry_executes_again` produces the suspected repetition.
- **Cost:** None.
