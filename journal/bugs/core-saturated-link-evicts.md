# A healthy node whose link or processors are saturated can be evicted

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** At 12 Mbit/s, the migrations from a node with a full disk got it evicted after about 10 s (3 of
  3 runs), and writes then took up to 7 s. On separate machines with failed or saturated links, calls took 19
  to 28 s or gave `EIO`, and bring-up on 1,000 machines missed its deadline. 256 daemons on 6 cores once lost
  all leases during a storm.
- **Cause:** A node that moves less than 4 MiB/s does not count as loaded, so its slow echoes look like a
  fault. Renewals share links and processors with data.
- **Fix:** None. Pacing the migrations unless the node is full did not prevent the eviction, and was removed
  again.
- **Test:** `ExpectedFailureTest.MigrationThatSaturatesAVerySlowLinkEvictsNobody` in `tests/unit/replication`.
- **Cost:** None.
- **Failed attempts:** At 12 Mbit/s on real daemons. With one migration page in flight for the whole node, 4 of 4 runs
  had an eviction: one flow fills the link's queue. Pausing an urgent migration while peers measure its node, and
  repeating a measurement that overlapped a page, left 3 of 8: a page can outlast the measurement, and other nodes
  send backfill too. That also delays the eviction of a lossy node by 4.5 s, so it was removed.
- **On 256 machines:** The holder of a file that all nodes read lost its lease in 1 of 2 [runs of the main job](../main-job-on-256-machines.md#the-second-run),
  and rejoined after 3.6 s. No call failed.
