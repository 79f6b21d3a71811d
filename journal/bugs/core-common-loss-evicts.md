# Packet loss on all links can get healthy nodes evicted

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** Without a fault, the all-to-all load of 8 daemons overflowed port queues of 20 KiB at 50 Mbit/s, with BBR. The first eviction came
  after 8 to 30 s. It did not occur with CUBIC, or with queues of 64 KiB. No data was lost.
- **Cause:** Retransmission timeouts made a path suspect although the references lost as much. The third node compares with one random reference, and so confirmed by chance.
- **Fix:** In part. Timeouts do not count if most references lose at least 1/32 of their bytes and 1/8 of the peer's rate. In the tester's load of 60 s, 2 of 6 runs
  had an eviction, after 21 s and at the end, against 3 of 3 within 13 s. With 3 to 6% simulated loss on all links, 0 of 18 runs had one, against 11.
- **Remains:** Those two evictions, which were not traced. The simulator shows none in 100 seeds with 10% loss on all links.
- **Test:** `DataPathTest.LossOnAllLinksEvictsNobody` in `tests/unit/membership`, and the expected failure `test_load_on_all_ports_evicts_nobody`.
- **Cost:** While most links lose that much, a really lossy node is found only if its echoes are 8 times slower.
