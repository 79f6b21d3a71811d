# A peer on a saturated link was declared unreachable while its replies arrived

State: fixed

- **Found by:** The main job on 256 machines with links of 300 Mbit/s.
- **Symptom:** During the slab reads, the leader revoked eight leases for a link that "has failed", and a worker got `EIO`.
- **Cause:** Inferred from the code and from the suspects, of which five among the first seven were the higher rank of their pair, as after unanswered pings. A peer counted as silent until a
  whole answer arrived. It did not answer the probes of a call that it was serving, and the bytes of an incomplete reply did not count. So only
  a ping could clear it. Between most pairs that needs a new connection: four round trips through the queue of a hot holder, which dropped about a third of its packets.
  After 2.5 s the caller closed all connections to the peer, discarded their partial replies, asked again and reported the link.
- **Fix:** The probes of all but membership's calls are answered, on the call's own connection. New bytes of a reply restart the silence, and so also save the pings.
  TCP delivers at most one window without acknowledgements, so such bytes prove both directions.
- **Test:** `EndpointTest.PeerThatServesACallIsReachableAlthoughPingsAreLost`, `EndpointTest.PeerIsReachableWhileItsReplyArrives` and
  `FlowControlTest.ReportsTheProgressOfAnIncompleteReplyOnce`.
- **Cost:** Two small frames a second for each slow call. A peer that dies inside a reply is unreachable up to 250 ms later, and a paused one once its socket buffer has drained.
- **Failed attempts:** Answering the probes of membership's calls too. With 20% simulated loss at the leader, the answers delayed the other frames of the control
  connections, and its eviction took over 10 s for 19 of 200 seeds instead of 7.
