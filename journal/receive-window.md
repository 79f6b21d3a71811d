# One TCP receive window for a node

## Problem

With links of 300 Mbit/s, [the main job](main-job-on-256-machines.md#saturated-links-and-slow-machines) used 62% of the median link while it read projections. On 256 machines a node
retransmitted 11,790 segments while it read the intermediates, about a fifth of their bytes. On 48, round trips were 41 ms (median) and 125 ms (p99), against 2 ms when idle.
Each connection carries one transfer every few seconds, and TCP starts it as if it had the link alone.
Small calls and renewals wait in the same queue, and each one that is dropped can cost 200 ms.

## Options

The measurements below are from network namespaces on one busy machine. A temporary switch in user space added 2 ms each way, and both ends of each link
had a tail-drop queue. Each node had 40 preloaded processes that read or wrote files of 1 MB, with BBR and an MTU of 9,000.

| Option | Outcome |
|---|---|
| Fewer requests in flight | Not built. Requests go to random peers, so 90% use of the links needs ten or more for each node (estimated). Ten of 1 MB are already several times the queue. [An earlier run](separate-machines.md#congestion-control-and-the-tail) lost 17% of its write rate with smaller pools |
| The same with requests of 128 KiB | Not built: eight times the requests on machines that are short of processor time, and a mutation cannot be split |
| A bound on each sender's unacknowledged bytes | Not built. It needs a notification for each acknowledgement, and does not bound incast |
| A fixed window of 4 segments for each connection, set on the route | Drops fell from 1.9% to 0.1% for reads, and from 4.3% to 0.3% for writes (one run). It would cap a connection at 18 MB/s for a round trip of 2 ms |
| A window that follows the delay | Not built. A tunnel or a starved host delays packets without any queue in the link |
| A minimum retransmission timeout of 50 ms | No visible gain beside the window (one run) |
| One window for the node that follows losses, applied with `TCP_WINDOW_CLAMP` | Chosen |

The chosen window bounds only the bytes in the network. A request that waits for a disk, a relay or a dead peer holds none of it, so it cannot deadlock.
It needs no message. Without losses it sets no option, and costs a receiving connection one `getsockopt` in 50 ms.

## Results

16 nodes, 100 Mbit/s, queues of 400 KiB; the same build with and without the window, alternately, three runs each.

| | Reads, without | Reads, with | Writes, without | Writes, with |
|---|---|---|---|---|
| Packets dropped at the receiver's port | 1.2 to 1.7% | 0.8 to 1.0% | 3.8 to 4.2% | 1.2 to 1.7% |
| Retransmitted segments | 5,707 to 7,086 | 2,110 to 3,235 | 5,530 to 6,192 | 1,733 to 2,393 |
| Retransmission timeouts | 11 to 28 | 3 to 14 | 19 to 23 | 6 to 10 |
| A `stat` beside the load, p90 | 79 to 82 ms | 68 to 74 ms | 80 to 90 ms | 64 to 78 ms |
| Time until 90% of the nodes finished (limits 6.0 and 3.2 s) | 6.8 to 7.8 s | 7.0 to 7.6 s | 4.0 to 4.1 s | 4.1 s |

So the window removes about 60% of the retransmissions, and **gains no time here**: the busiest link sent 1.08 to 1.28 times the needed bytes, and was about 90% used or more in both variants.
With three times the memory, and so more requests in flight, retransmissions fell from 15,368 to 4,278 and from 14,094 to 4,286 (one run).

On 48 machines at 300 Mbit/s, one run each. The second also has other changes, so the times are not the window's own gain.

| Phase | Retransmitted segments a node: before, after | MiB sent a node: before, after | Seconds until 90% finished: before, after | Share of the link's rate until then, after |
|---|---|---|---|---|
| Read projections | 2,017; 530 | 267; 250 | 10.3; 9.6 | 74% |
| Write intermediates | 2,204; 675 | 518; 501 | 20.8; 20.7 | 69% |
| Read intermediates | 7,836; 1,019 | 591; 528 | 19.5; 19.0 | 80% |

**The aim of 85% is missed.** The tunnel and the kernel took about 40% of the median machine at these rates; which part of the gap is due to that was not measured.

## Wrong guesses and failed attempts

- The first version shrank by a quarter at any loss, and derived its bounds from the latest rate. On reflection, one lossy peer or one loss in a quiet
  period would have limited all connections for seconds. The decrease now follows the share of connections with losses, and the bounds follow the peak rate.
- The minimum first used `tcpi_advmss`. Samples from the machines showed 59,948 there on the connecting side, although segments have 8,948 bytes.
- At 30 Mbit/s, the phase became twice as slow with the window. A count of frames by type showed 1,006 MB of echoes beside 726 MB of data: path measurements had kept each other going.
- Four times larger pools gained nothing on 48 machines with unlimited links. Both runs had evictions and did not finish, so that is weak evidence.

## What stands in the way

- A window that was already advertised cannot be withdrawn, so the first transfer on a connection that was fast before is not limited.
- Each connection keeps three segments. More connections than a third of the queue's segments still overflow it.
- Nothing bounds one sender with many receivers, except its own queueing discipline. [Relays](../docs/architecture.md#metadata) remove the common case.
- A small mutation, and a lookup after it, wait for the earlier bulk mutations of their shard. With pools that held 4 s of the link's rate, a `stat` took 3 to 5 s at p99, against 0.3 s with 1.3 s.
- On 256 machines at 300 Mbit/s, the phases whose requests are bounded by the client's pool (9.8 MB at `--memory 2500M`) sent 25 to 26 of 35.8 MiB/s, and the one that borrows memory for
  readahead 32. A larger pool may close that gap; 16 and 32 local nodes showed no gain from it, and 32 had two to four times the retransmission timeouts.
- Segments are limited to 8,960 bytes. With the machines' MTU of 60,000, the whole job on 48 of them took 41.1 and 40.7 s without that limit and 46.1 s with it; at 300 Mbit/s, 116.0 and 112.9 s,
  without an eviction. It stays: large segments [delayed small messages by 10 s](failover-stall.md) on a limited link, three of them for each connection exceed its queue, and the size is fixed when a connection opens.
- In a profile of one such machine, the daemon's I/O thread had 10.5% of both cores, and zeroing new pages of the RAM tier 7.2%. The tunnel had 17%. No system call stood out, so none was removed.
