# A healthy node whose link or processors are saturated can be evicted

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** At 12 Mbit/s, the migrations from a node with a full disk got it evicted after about 10 s (3 of
  3 runs). On [256 machines](../main-job-on-256-machines.md#saturated-links-and-slow-machines) with links of 300 Mbit/s, healthy nodes were evicted 32 times. Readers that
  overflowed their own switch port got idle nodes evicted, and so did the test suite's load.
- **Cause:** Slow echoes sufficed for an eviction, a reporter's own stalls and losses could pass for the peer's, and nothing
  limited the evictions. One lost segment delayed all retries of a renewal.
- **Fix:** In part. [Only a failed path evicts](../slow-nodes.md), a third node confirms other verdicts, and retirements have a budget. A node that
  other voters hear keeps its membership for 4 s.
  A later run with 300 Mbit/s still revoked eight leases during the slab reads. Judging by the chosen nodes, each time one of a hot holder's
  255 peers had heard nothing for 5.5 s; the reporters' logs were not kept. Such a link is now probed on two connections. While two others have
  recovered by themselves within 20 s, it counts only after 20 s, and so does a real failure
  (`CongestionTest.FailedLinkAmongRecoveringOnesEvictsOnlyIfItPersists`).
- **Remains:** A node is still evicted if no voter hears it for a whole lease, as when each of its packets queues for 2 s.
  `ExpectedFailureTest.MigrationThatSaturatesAVerySlowLinkEvictsNobody` in `tests/unit/replication` shows that at 256 KiB/s.
  Another program's traffic that overflows a short queue still looks like a lossy link. That probably evicted the benchmark's coordinating
  machine in [a run on 256 machines](../avoiding-slow-nodes.md#what-stands-in-the-way). In namespaces, 56 or 80 Mbit/s of UDP into a port of 50 Mbit/s with a queue
  of 20 KiB got the node evicted within 15 s; without the datagrams it stayed. `test_foreign_traffic_evicts_nobody` is the expected failure.
  Counting the interface's bytes as load was not built. A busy peer is excused for as long as it is busy, so a really lossy node
  beside steady MPI traffic would never be evicted. The existing fault tests have no such traffic, and would not show that.
- **Test:** In `tests/unit/membership`:
  `DataPathTest.LackOfProcessorTimeEvictsNobody`, `LossesOfTheMeasuringNodesAffectNoOtherNode`, `LateRenewalOfANodeThatOtherVotersHearEvictsNobody` and `SuspicionBudgetTest`.
- **Cost:** A failed link to the leader stalls for 4 s instead of 2, up to 256 nodes. A loaded
  node can still be retired. Three messages have new fields.
- **Failed attempts:** At 12 Mbit/s on real daemons. With one migration page in flight for the whole node, 4 of 4 runs
  had an eviction: one flow fills the link's queue. Pausing an urgent migration while peers measure its node, and
  repeating a measurement that overlapped a page, left 3 of 8: a page can outlast the measurement, and other nodes
  send backfill too. That also delays the eviction of a lossy node by 4.5 s, so it was removed. Later ones are in the design's entry.
