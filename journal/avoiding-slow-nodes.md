# Avoiding a slow node, and repeating late reads

## Problem

On [256 machines](main-job-on-256-machines.md#saturated-links-and-slow-machines) the tail from 90% to the last was 37 of the workers' 105 s.
The last machines had lost half of their processor time, which also runs their network. Such a node moves its own workers' bytes and as
many for others, so it needs twice the time. Without the others' bytes it would finish with the rest. All nodes also fill their
windows with requests to it, so the median suffers too.

## Options

| Option | Outcome |
|---|---|
| Each node keeps a latency for each peer | Not built. One sample of 1 MiB from each of 255 nodes is half of a node's share of a phase |
| The node reads its stolen time from `/proc/stat` | Not built. It misses slow links and quotas, and real nodes are not virtual |
| The slow node says so in its replies | Not built. A node hears it only after it has waited there, and a backup does not reply to the writer |
| [Retire it](slow-nodes.md) | It recopies all its data, and takes 8 s to decide. See below |
| **Peers report late transfers to the node, which announces itself to all** | Built. There is no message while nothing is late, and no coordinator |

"Late" is relative to the transfers that completed meanwhile, so saturation of all links makes nothing late. Sizes differ by a factor of 256,
so each sample is scaled up to the waiting transfer's size. One timer of 50 ms serves all transfers.

A local range walks over its node's 64 shards. To avoid a backup, it starts at another shard and takes a stride of 2 to 16, which the
inode could already express. A node that gets no backups soon has no [surplus](local-placement.md), and then puts ranges on other nodes.

## Measurements

Simulated: 32 nodes with links of 12 MiB/s write 64 MiB each in files of 256 KiB, and read the next node's. Three nodes have half of that rate, for
both directions together. Seconds until half and all had finished, one run each, since the simulation is deterministic.

| Variant | Write | Read |
|---|---|---|
| No slow node | 6.5, 6.8 | 5.5, 5.7 |
| Before | 7.8, 11.1 | 7.0, 11.6 |
| Only each node's own observations, without notices | 8.1, 11.4 | 6.3, 10.6 |
| All but the choice of backups | 7.7, 11.0 | 5.9, 6.3 |
| All but the choice of the copy to read | 7.2, 8.5 | 6.0, 7.2 |
| All but duplicates | 7.2, 8.5 | 6.1, 6.7 |
| All | 7.2, 8.5 | 6.1, 6.7 |
| All, with the final thresholds | 7.3, 8.7 | 6.0, 6.8 |

So the notices are the gain. Duplicates gain nothing here. They serve a dead or paused holder: reads of an open file go on after 0.15 to
0.5 s, and not at the eviction. With one of the 32 nodes destroyed at the peak, the write phase was 1.0 s longer and the read phase 0.8 s,
against 0.9 and 1.1 s before. Ranges on other nodes gained 6% (29.7 against 31.6 s, four nodes at 35%).

Real daemons in 8 namespaces with links of 120 Mbit/s, on a machine at a load average over 100. Three alternating runs, with notices of 3 s.

| Host 1 | Phase | Half, before | After | Last, before | After |
|---|---|---|---|---|---|
| Has 60 Mbit/s | Write intermediates | 7.7, 5.9, 8.2 | 4.7, 4.7, 6.8 | 9.2, 8.5, 9.2 | 7.6, 7.9, 8.2 |
| | Read them | 7.0, 6.0, 7.1 | 4.3, 4.4, 5.1 | 8.0, 6.7, 8.0 | 6.0, 6.2, 6.1 |
| Has 4% of a core | Write intermediates | 5.0, 5.5, 5.7 | 5.1, 4.9, 5.5 | 9.5, 9.6, 9.2 | 8.9, 9.6, 10.3 |
| | Read them | 4.0, 4.2, 4.2 | 4.3, 3.8, 4.9 | 5.2, 5.6, 5.7 | 5.5, 5.7, 5.4 |

The slow link now takes about the 6.3 s that its own workers need. **The quota shows no gain.** Probably its workers use it up themselves,
since the kernel does not charge the network to it. On 8 local daemons the main job took 2.9 to 3.4 s, against 3.3 to 4.3 s without the monitor: within the noise.

On 48 machines, the last five of the write phase were five that had announced themselves. On 256, 41 nodes sent 89 notices, and no node was
retired or evicted; the earlier build retired one and evicted one. **This change's own gain on machines was not measured.** With all changes up to the first version,
the tail of writing intermediates was 6.6 and 2.2 s in two runs, against 5.3 s, and that of reading them 4.7 and 1.9 s, against 8.5 s.

## Failed attempts

- Duplicating each late read within the budget. With 0.3% packet loss and no slow node, reads took 6% longer: while other transfers fill
  the link, a duplicate only displaces them.
- Avoiding a peer for one late transfer. That still cost 2 to 7% there. With two it is at most 4%, and nothing at 0.2% loss.
- Notices of 3 s that double within 12 s. On machines, phases that do not load the node lie between, and it started anew in each phase. An
  expiry is expensive: 64 workers have created their files, and so chosen their shards, before the first byte is late.
- Long notices only if half of the node's traffic was late. On 48 machines that told slow nodes from healthy ones. On 256, the slow ones
  announced themselves at 0.3 to 0.4, as soon as they passed the threshold.
- Three reporters at any size, and a quarter of the members. With links of 300 Mbit/s and 20% retransmissions, 132 of 256 machines announced themselves, with a
  median of 6 reporters. Without the limit the median was 14. Replaying those logs with 10 reporters leaves 30 of 180 notices in the first run, and 56 of 68 in the second.

## Retirement

A simulated node with a quarter of the rate was retired, although it moved 6 MiB/s: [the echoes displaced its data](bugs/core-echoes-flood-slow-node.md).
Its writes took 35 s, and take 18 s now that it stays. At half the rate it was never retired. At a tenth it is retired and then evicted for a blocked
call. That shortens the others' write phase from 21 to 14 s, and lengthens its own from 35 to 53 s.

## What stands in the way

- A slow machine's own work. On 48 machines, five ran alone for the last 8 of 18 s, at an estimated 40 MiB/s.
- Detection takes over a second, and the node must then work off what was placed on it.
- Metadata, small files, shared files and stage-in's hashed chunks still go to a slow node. A write cannot be repeated elsewhere.
- A healthy node can still send a notice. On saturated links, the others then carry its share, at most a seventh more. The final thresholds have not run on machines.
- With 300 Mbit/s on 256 machines, the benchmark's coordinating machine was evicted: it lost 9 to 20% of its packets while its daemon was idle, probably
  to the workers' reports. The daemon does not read its interface's counters, so it [cannot see foreign traffic](slow-nodes.md#what-remains).
