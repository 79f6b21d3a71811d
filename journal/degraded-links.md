# Links that pass heartbeats but not data

## Problem

A lease says only that 100-byte messages pass. Six daemons ran in network namespaces on one machine, and
rank 1 wrote files of 1 MiB for 40 s while rank 5 had the fault. Each figure is one run, at a load average
of 65 to 100 on 32 cores, so the rates say little.

| Fault of rank 5 | Before: longest write | Rate | After: longest write | Rate | Evicted |
|---|---|---|---|---|---|
| Drops packets over 1,000 bytes | 120 s, then `EIO` | 0 | 7.2 s | 97 MiB/s | Rank 5, once |
| Loses 20% of the packets each way | 23.3 s | 0.7 MiB/s | 6.4 s | 84 MiB/s | Rank 5, once |

Load looks the same to a caller: on saturated links, healthy calls of 1 MiB have taken 27 s.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A deadline for calls | It would have to exceed 27 s. A call also waits for locks, disks and the backup, so it blames the wrong node |
| Bytes of progress on each connection | A lossy link does progress, at about the rate of one connection's share of a saturated one. A receiver without credit stops progress on purpose |
| Retransmissions from `TCP_INFO` | Incast retransmits too, a slow node does not, and the simulator has no TCP |
| Padded heartbeats | Catches only the MTU, only towards the leader, and makes saturation end leases sooner |
| Comparing the nodes' current rates | A bad node throttles all others, until they move as little as it does |
| Echoes on their own connection, compared with other peers and with the peer's load | Chosen |

The rule rests on two observations. A saturated node moves much data and a faulty one little. And load on
the whole cluster, or a fault of the measuring node, slows the echoes to every peer alike. Removing either
condition evicts a healthy node in a simulated test. The thresholds (60 ms, a ratio of 8, 4 MiB/s, 1/32 of the
peak) were chosen once and not tuned: a lost packet costs 200 ms, and a node that is 100 times slower must
fall below the last. They have not been tried on separate machines.

Echoes cannot share the control connection: after an MTU mismatch, one large frame blocks all behind it.
Nothing is measured until a call is 0.5 s old, and a healthy peer then costs 8 echoes.

## Rejoining

The backoff between evictions ends at 16 s, so a bad link would have stalled the store a third of the time.

- Members could go on probing an evicted node, but all of them would then dial a dead one for ever.
- The node could test itself, but it does not know which link was bad.
- Chosen: when the node asks to join, the leader has the reporter measure it, or does so itself. This covers
  a lossy node whose lease merely expired, and a single failed link that only one end has noticed. A new
  leader does not know the reporter, so a single bad link can cost one more stall after an election.

One measurement was not enough. At a load average of 200, a throttled daemon passed one of about ten, rejoined,
and was evicted again. Probably it ran for longer than planned once, since 64 echoes take only milliseconds.
A suspect must now pass four in a row, 0.5 s apart.

## A lossy leader evicted a healthy node

The design assumed that a leader with 20% loss would be deposed or reported before it did harm: seven
consecutive losses of a renewal seemed too rare. The first run of the promise checker with that fault
disproved it. The leader had just revoked its own lease when rank 3's lease expired, and rank 3's
application got `EIO` on an unlinked file. Why that renewal was 1.5 s late was not traced; retries queue on the
same connection, and Linux doubles its timeout once four packets are in flight.

A node without an answer already asks another voter. That voter now tells the leader. If this happens for
two nodes or more, the leader doubts its own link and postpones their expiry, up to four lease durations. It
grants nothing on such a notice, so the leases' safety is unchanged. Granting through the voter would hide a
failed link to the leader for ever, and postponing for a single node would make that failure cost 8 s, not 2.

## A lossy node reported a healthy peer

The references were meant to silence a faulty reporter, since its echoes to everybody are slow. But under
loss one connection can stall for all 4.5 s while the others average 50 ms, which satisfies any ratio. In 1 of 6
runs with full logs, rank 0 had rank 1 evicted that way, and a write took 17.7 s.

A reporter is now trusted only if most of its references show no retransmission timeout: 16 echoes at under
10 ms each. Otherwise it asks a third node to measure the peer. Requiring fast references alone would have
blinded the rule in a network with a high latency.

## A lossy node that counted as loaded

On 8 separate machines under a mixed load, a leader with 20% loss was not reported in 2 of 2 runs of 35 s, and
healthy nodes waited up to 19 s. Its applications still wrote and read 0.3 to 6 MB/s, from 50. With replication
and the peers' requests that is near the limit of 4 MiB/s, and one sample above it cleared the node. This
cause was inferred from the counters; the runs had no debug logs.

A higher limit would evict saturated nodes on slow links. The echoes tell the two apart: a backlog delays all of
them, and loss leaves many as fast as ever. A switch with shallow buffers also drops packets without a
backlog, but only near the link's rate. So with a quarter of fast echoes the limit is a quarter of the
node's peak. A link that has been lossy from the start has a low peak, and is judged as before.

That was not enough. Of three further runs on those machines, one evicted the node in time, one after 17 s and one
never. Two more causes were then found on one machine:

- In a plain TCP exchange of 16 KiB under 20% loss, 69 of 125 and 95 of 137 echoes took under 10 ms, and 21 each over
  180 ms. The mean of 100 ms comes from a few long stalls, so that of the first 16 echoes is often below 60 ms. The
  rule now counts the stalls, and compares them with those of the references.
- The echoes counted as load. A few reporters, at 36 KiB for each, lifted the node above 4 MiB/s and so cleared it.
  A simulated test showed this only in its debug log.

In six runs on those machines the longest wait, locks aside, was then 4.7 to 6.8 s. Measurements that do not pass
are now logged with their counts.

## TCP outlasts the fault

After an MTU mismatch of 35 s, a node rejoined 27 to 31 s after the repair, and its applications got `EIO`.
The echo connection had kept doubling its retransmission timeout, while the small frames of the control connection
kept the peer reachable. The simulator hid it, because it resets connections when a fault ends. A measurement
without any echo now closes the connections to an evicted node, and the members close theirs when it returns
after 5 s or more. The rejoin then took 5 s in one run. After a pause the node's own connections
still stayed silent for 11 s, because the members' resets were lost, so it closes them at its join too. `TCP_USER_TIMEOUT` was rejected: it also ends a connection whose receiver withholds credit.

## Slow nodes that pass the echoes

The daemon of rank 5 was throttled while 1 MiB files were written for 35 s; one run each.

| Throttle | Writers | MiB/s | Longest write | Evicted |
|---|---|---|---|---|
| Stopped for 100 ms after each 1 ms | 1 | 6.7, from 28 | 0.9 s | No |
| The same | 10 | 51 | 1.5 s | No |
| A cgroup quota of 1% of one core | 1 | 10.6, from 141 | 0.9 s | No |
| The same | 10 | 19 | 4.2 s | No |

Such a node still moves megabytes a second, so the measurements do not tell it from one under load. It is
[retired by another rule](starved-daemons.md). Stopped for 200 ms after each 1 ms, under the promise checker's load, it is evicted. With 30 writers
and the receiving side of one or all links capped at 100 Mbit/s behind a queue of 150 ms, nobody was evicted.

## Never a last copy

The link monitor used to revoke one lease a second, whatever the nodes held. Two suspects that shared a
shard made it wait, the awaited node rejoined despite its link, and was evicted again. A test had been
weakened to a lower bound for that reason; it expects exactly six evictions for six failed links again.

Sparing last copies creates a deadlock: after an eviction many nodes hold one, and if the link between such a
primary and its new backup is bad, neither can be evicted and the backfill never ends. The leader then
gives the shard another backup.

## A wrong model

In 2 of 60 simulated seeds, a lossy leader was evicted again just after its link had healed. The simulated
network kept the delays of the frames that were queued at that moment, which TCP does not. Ending the
fault now resets the node's connections, and the one of those seeds that was run again passes.
