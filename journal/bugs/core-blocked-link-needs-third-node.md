# One link that passes heartbeats but no data is never repaired while other links have queues

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 8 daemons had links of 50 Mbit/s with queues of 40 ms, which an application's TCP streams filled. Packets over 1,000 bytes from one node
  to another were dropped. Nobody was evicted within 60 s (3 of 3 runs). Calls on every node stalled, and up to five nodes got `EIO`.
- **Cause:** If the references take over 10 ms, a third node must confirm the verdict. It measures its own path to the peer, which works.
- **Fix:** If no echo returns, small messages are prompt and the references lose under 1/32, four such measurements in a row replace the confirmation.
- **Test:** `DataPathTest.SingleBlockedLinkIsFoundInANetworkWithAHighLatency`, with the planted bug `blocked_link_needs_third_node`.
- **Cost:** The stall is still long: the eviction took 33 to 37 s in three runs in the tester's case. Each measurement still asks a third node, so that the fault of a whole node is found no later than before.
