# A machine that stalled was evicted for packet loss on a lossless network

State: fixed

- **Found by:** The main job on 256 machines.
- **Symptom:** With unlimited links, a node was evicted because its path "loses much or all of its data": 15 of 18 echoes had stalled, with 14% retransmitted. At 300 Mbit/s
  another was, with 7 of 33 and 9 to 15%. For that one, real losses cannot be excluded.
- **Cause:** A retransmission counted as a loss. But a machine whose host or tunnel stops it for 200 ms acknowledges nothing either, and TCP retransmits what is only
  delayed. On the unlimited links the logged share grew with the number of stalled echoes. Stopping a daemon, as the tests of slow nodes do, leaves its kernel running.
- **Fix:** The count omits the segments that the peer reports as duplicates (`tcpi_dsack_dups`, Linux 4.19). That report can follow the echo's reply, so new retransmissions
  count only if the next sample still has them, or if the previous sample is 2 s old.
- **Test:** `SocketTest.RetransmissionThatThePeerReceivesTwiceDoesNotCount` and `LossCounterTest.OmitsARetransmissionThatTheNextSampleRefutes`. A temporary switch held one
  node's packets for 600 of every 630 ms. Before, that node's workers got `EIO`. In two runs afterwards it was not evicted, and measurements of it showed 0.6 to 4.4%, against the limit of 6.25%.
- **Cost:** A measurement misses the losses of its last echo, unless that took 2 s. With 20% real loss, 59 measurements showed 9.9 to 57%.
- **Failed attempts:** Subtracting the duplicates alone left 4.7 to 6.5%, and the node was still evicted: the highest sample had two to four segments whose reports were on their way.
