# Three decisions still compare wall clocks

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** Reasoned, not seen. Without a declared marker, a clock offset can misjudge the newest file after a
  failover of the leader, or whether a write followed the termination signal. On an archive with client-side mtimes,
  it can misorder a job's earlier reports.
- **Cause:** A successor lacks the announcements, the signal's time comes from another host, and reports have no
  sequence number.
- **Fix:** None.
- **Test:** None.
- **Cost:** None.
