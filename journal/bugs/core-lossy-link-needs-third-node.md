# A single lossy link causes no eviction in a congested network

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** Six nodes have links of 20 or 50 Mbit/s, whose queues of 40 ms application streams fill. With 20% loss between two of them, nobody is evicted within 55 s, and
  calls stall for 11 to 22 s without an error. Without the streams the eviction takes 12 s. A whole node with that loss is evicted after 34 to 39 s.
- **Cause:** Read, not traced. A third node must confirm the verdict unless [no echo returns](core-blocked-link-needs-third-node.md), and its own path is healthy.
- **Fix:** None. To try: let repeated measurements of loss replace the confirmation too.
- **Test:** None yet.
