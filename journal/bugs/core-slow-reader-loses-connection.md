# A reader that got its replies slowly lost its connection

State: fixed

- **Found by:** Reading the code for causes of repeated transfers on saturated links. It was not observed on separate machines.
- **Symptom:** A server closed a connection whose peer was reading steadily. The partial reply was discarded, and all its requests were repeated.
- **Cause:** The stall check counted only a writable socket as progress. Linux reports that when a third of the send buffer is free. With a buffer of 4 MiB,
  a connection therefore needed 0.5 MiB/s, and each of 255 on a link of 300 Mbit/s gets 0.14.
- **Fix:** Bytes that the peer has acknowledged count as progress.
- **Test:** `FlowControlTest.PeerThatReadsRepliesSlowlyKeepsItsConnection`.
- **Cost:** A reader with a very slow link holds reply memory for as long as it makes progress, as a slow writer already held request memory.
