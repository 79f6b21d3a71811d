# A slow node is retired, and only a failed path evicts

## Problem

[The rule for degraded links](degraded-links.md) evicted a node whose echoes were slow, and kept it out until they were
fast. Each load that its exceptions did not cover evicted a healthy node:

| Load | Effect |
|---|---|
| Hosts that steal half of a machine's time, [run A](main-job-on-256-machines.md#saturated-links-and-slow-machines) | 10 evictions; one machine's workers got `EIO` |
| Links of 300 Mbit/s that two stores share, run C | 32 evictions, one every 2 s |
| Readers whose own switch ports drop 4% | Idle nodes were evicted |
| The test suite, at a load average of 135 on 32 cores | A test without a fault had an eviction |

Round trips cannot tell a lost packet from a process that waits for a processor, nor the peer's stalls from those of the
measuring node. The echoes to the peer cover all 4.5 s, and each reference only a few milliseconds. So a reporter that stalls, or loses a few
packets, sees a bad peer and clean references. That was read from the code; the log of the failed test was not available.

## Options

| Option | Outcome |
|---|---|
| Higher thresholds, or another exception | Not built. Four exceptions had been added already |
| Retire every suspect, and evict only for silence | Not built. With an MTU mismatch or 20% loss, recalls, locks and appends still wait for the node, so the stall would exceed 10 s |
| The peer's late timers excuse it | Not built. They miss a stalled I/O thread, a stalled reporter and foreign traffic |
| Evict on TCP's evidence or for a path without any echo, and retire for the rest | Chosen |

`TCP_INFO` had been rejected because incast retransmits too and a slow node does not. The latter is now the point. Six daemons on a
machine at a load average near 50, in the measurements that ran their full time:

| Fault | Echoes in about 4.5 s | Of them stalled | Retransmitted | Action |
|---|---|---|---|---|
| Stopped for 200 ms after each 1 ms | 30 to 42 | 17 | 0.0% | Retired |
| 20% loss | 3 to 36 | 2 to 9 | 21 to 44% | Evicted |
| Drops packets over 1,000 bytes | 0 | | 23 to 42% | Evicted |

The first two rows look alike in their round trips. The limit of 1/16 was chosen once. A path without any echo does not need the
count: a connection deep in its backoff retransmits nothing for seconds. It needs prompt small messages instead, and three connections.
That is not enough at scale. The hot holder on 256 machines retransmitted about a third of its segments, and one of 255 reporters would then
see no echo by chance (estimated). So if the small messages meet a queue, the verdict must recur four times, as for a peer that knows its load.

Everything but a failed path beside fast, clean references now needs a third node's measurement. That takes 2 s, which a
retirement saves because it waits for no lease. The third node can also reduce "failed" to "slow".

## Failed attempts

- Comparing the peer's loss with that of the references, without their worst quarter and without a third node. With 0.5% loss at two
  readers, a simulated run of 5 minutes still retired one node: 128 short echoes are too few.
- Requiring a quarter of fast echoes to exclude a full queue. With 20% simulated loss only 26% are fast, and the node was not evicted
  within 10 s. Small messages that return within 5 ms now count too.
- Taking a node's reinstatement as its recovery, for the budget. A real daemon first probes its disk for 30 s, which the membership
  tests do not model, so no retirement would ever have counted as wrong. A real run's log showed it.
- Never evicting for a slow link. With 1 Mbit/s, an independent tester (a model) saw a healthy node's `open` wait 90 s for the retired node's dirty
  pages. A metadata call to such a node that has waited 8 s now evicts it, and it rejoins as a retired node. Starved daemons stay exempt.

## The budget

A fixed rate would delay the third real fault of a night. So an action is refunded when its suspect has stayed faulty for 30 s. In a
simulation in which a load moved between two nodes every 12 s, ten times, the store acted twice. Ten faults of 45 s were all acted on. The
budget is the leader's, and an election resets it.

It first covered evictions too, with a delay of at most 30 s. An independent tester (a model) failed one link five times, and repaired it after
each eviction: the stalls were 7.4, 7.7, 17.5, 27.8 and 37.6 s, against 7.1 to 8.0 s before. A quick recovery is no evidence of load
if the link passed nothing. Only retirements have the budget now.

## Late renewals

The leader used to postpone an expiry only if two nodes were heard by other voters but not by itself. One now suffices, until 4 s after
its last renewal. The first version allowed four leases: the same tester measured 8.2 and 8.6 s for a failed link to the leader, against 2.3 and
2.5 s before, and at 1,000 nodes it would have been 32 s. Retries alternate between two
connections, since TCP holds all frames behind a lost one.

## Results

On one busy machine. The first row has two runs, the second three, and the others one.

| Case | Before | After |
|---|---|---|
| One of 6 daemons runs for 5 ms in every 400, for 80 s | Evicted; its workers got `EIO` (the tester's run) | No error, no eviction |
| 8 of 48 nodes overflow their ports' queues for 75 s | Evictions (the tester's run) | No eviction |
| MTU mismatch: the longest write of another node | 7.2 s, in an earlier run | 7.3 s |
| 20% loss: the same | 6.4 s, in an earlier run | 5.4 s |

## What remains

- A renewal still waits for a long callback of either partition, and 2 s of that are silence.
- A reader still asks for more bytes at once than its link can take. [The receive window](receive-window.md) now bounds those in the network.
- Foreign traffic that overflows a queue of under 5 ms looks like a lossy link. Nothing limits those evictions.
- A node that is retired by mistake loses its primaries, and so its local writes, for the rest of the job.
