# The main job on 256 machines

## Questions

Written before any machine was started. Daemons on one machine share a kernel and a loopback interface, and 32 cores
cannot run 16,384 workers. So only separate machines can answer these:

1. Does the whole main job, with 64 processes a node, keep on 256 machines 80% of each node's rate on 16, relative to raw TCP?
2. With one machine destroyed, is it at most 5 s longer, apart from the repeated work of that machine's workers?
3. With a chassis of four destroyed, including the consensus leader, is every byte right?
4. The only all-to-all on 1,000 machines failed with `EIO`. Does today's code?

The smallest sets of machines that answer them are 16 and 256 of two cores, and 1,000 of one core.

## Method

`python3 -m benchmarks.storms main-job --projections 256 --projection-size 1MB --slab-reads 128 -- --memory 2500M --disk 4G`
at commit `66544407`, with 64 preloaded processes a node. The machines were VMs of 2 cores (the coordinator's had 4) on
shared hosts. Their network is tunnelled through those cores, with a round trip of 2 ms and an MTU of 60,000. Their
processors can differ by a factor of 2, and speeds vary between runs. A second store on the same machines was the archive, so
a destroyed machine hit both stores. Projections are smaller than the real ones because their sizes have a heavy tail: with 64
of 3.75 MB, a single file would decide a node's time.

A machine was destroyed when rank 0 was halfway through its intermediates. Its workers repeated that phase on other nodes once
their connections had been silent for 15 s.

## Results

Seconds; one run in each cell unless it has several figures.

| | 16 machines | 16, the leader destroyed | 256 | 256, one destroyed | 256, ranks 0 to 3 destroyed |
|---|---|---|---|---|---|
| Raw TCP, MiB/s a node | 328, 310 | | 187 | | |
| Stage-in | 11.7, 8.7 | 5.9 | 27.5 | 21.6 | 23.8 |
| Read projections | 4.1, 3.8 | 3.7 | 16.2 | 12.0 | 15.9 |
| Read slabs | 2.2, 3.1 | 2.6 | 20.3 | 22.9 | 19.8 |
| Write intermediates | 8.6, 8.6 | 16.7; survivors 10.2 | 18.0 | 17.7 | 31.5 |
| Its longest call | 3.6, 3.4 | 6.1 | 8.5 | 8.6 | 16.1 |
| Read intermediates | 8.3, 7.6 | 9.2 | 33.1 | 23.7 | 22.7 |
| Write the shared checkpoint | 17.3, 8.2 | 9.8 | 16.7 | 16.9 | 19.3 |
| Write results | 4.4, 3.8 | 3.7 | 5.6 | 5.4 | 7.3 |
| Remove intermediates | 7.1, 3.0 | 4.4 | 10.2 | 7.4 | 5.7 |
| Stage-out | 6.4, 6.2 | 6.2 | 31.0 | 35.3 | 28.3 |
| All phases, with staging | 74.3, 55.9 | 65.9 | 188.5 | 174.6 | 186.7 |
| Evictions of live nodes | 0, 0 | 0 | 1 | 2 | 2 |
| Workers' requests, busiest node over the mean | 1.09, 1.15 | 1.27 | 2.50 | 2.76 | 2.56 |

1. **Missed.** The job kept 35% of its rate for each node, and raw TCP 59%: that is 59% relative to it, not 80%.
2. **Not shown.** The run with a destroyed machine was not longer, but runs differ by more than 5 s. The eviction came 3.0 s
   after the destruction, and 2.8 to 3.5 s for the chassis with the leader.
3. **Yes.** No call failed and no byte was wrong in any run. The first run on 256 machines ended at its eviction count, before
   its results were read back; the storm now checks that count last. All three runs **failed** that check.
4. **Unanswered.** No more than 500 machines were available.

## What the time went to

Each machine recorded its processor time and sent bytes every second in the last run.

- **Stolen processor time.** Nearly all nodes had read their intermediates after 8 s, as on 16 machines. For the other 14 s, fewer than
  17 machines were sending, and the busiest of them lost 0.6 to 1 of its 2 cores to its host. A phase ends with its slowest machine, and
  raw TCP is measured for a fixed time, so the comparison is harsher than its name. One eviction was of such a machine, which lost both
  cores for 10 s.
- **Hot files.** All ranks read slabs of the same 128 files in the same order. Two holders sent 1 and 2.2 GB while the others idled, and
  [were evicted for it](bugs/core-hot-file-evicts-its-holder.md). The benchmark exaggerates this, since 16,384 slabs cover a file of 1 MB
  786 times. Passing a hot file on from node to node is not built.
- **Stage-out** copied a steady 1,000 files a second for the whole store. The node that ran the command used 1.3 cores, and the others idled.
- **Serial calls of a node.** On 16 machines already, the 64 MB of a node's part of the shared checkpoint took as long as 512 MB of
  intermediates: 5.6 ms for each write. An unlink took 12 to 27 ms of its node's time. Local runs have two processes a node and no
  latency, and showed neither.

I first suspected the SSD for the slow checkpoint, and then the count of calls after which a process takes the fast paths. With
`--disk 0` it took 7.9 s, and with `MAYFLY_FAST_PATHS=always` 9.1 s. The latter did bring the removal down to 2.0 s.

## The second run

Question, written beforehand: do the fixes for the hot holder, the shared checkpoint, the removals and the stage-out work between
machines, and what share of the rate does the job keep now? 16 machines run both commits alternately, and 256 the new one.

The method is the same, on other machines. Raw TCP gave 245 MiB/s a node on 16 machines and 170 on 256, once each. Seconds:

| | 16, `66544407` | 16, `851fb617` | 256, `537f0148` | The same, ranks 0 to 3 destroyed |
|---|---|---|---|---|
| Stage-in | 11.1, 11.3, 13.6 | 8.8, 6.6, 14.6 | 25.3 | 17.2 |
| Read projections | 6.2, 5.7, 5.2 | 4.4, 4.1, 5.7 | 12.0 | 6.7 |
| Read slabs | 3.6, 4.1, 4.1 | 2.1, 2.8, 2.9 | 25.6 | 25.7 |
| Write intermediates | 18.0, 20.0, 13.2 | 7.3, 6.9, 6.3 | 14.1 | 16.9; survivors 13.2 |
| Read intermediates | 9.9, 11.8, 8.6 | 7.1, 7.8, 6.2 | 15.6 | 17.2 |
| Write the shared checkpoint | 12.8, 15.1, 13.3 | 1.9, 2.0, 2.3 | 4.2 | 3.8 |
| Write results | 5.0, 4.8, 4.8 | 1.9, 2.0, 2.1 | 3.5 | 4.1 |
| Remove intermediates | 5.6, 4.8, 5.3 | 0.8, 0.5, 0.7 | 1.3 | 2.7 |
| Stage-out | 13.9, 8.2, 10.8 | 8.3, 9.2, 8.1 | 13.8 | 18.0 |
| All phases, with staging | 91.0, 92.8, 83.3 | 46.4, 45.0, 52.0 | 124.7 | 121.8 |
| Evictions of live nodes | 0 | 0 | 0 | 1 |
| Requests of stage-in, busiest node over the mean | 1.42, 1.42, 1.57 | 1.31, 1.22, 1.40 | 1.77 | 1.69 |
| The same for the workers | 1.14, 1.21, 1.19 | 1.24, 1.29, 1.26 | 3.2 | 3.1 |

- The job takes half the time on 16 machines. On 256 it takes two thirds, but those were other machines than before. The share that it keeps
  is 37%, or 54% relative to raw TCP: **still missed**.
- No call failed and no byte was wrong. The chassis was evicted 4.0 to 4.6 s after its destruction.
- No path was judged degraded. But in the run with the chassis, the lease of rank 237 expired during the slab reads, so that run **failed** its
  eviction count. Probably the overflowing link [dropped its renewals](bugs/core-saturated-link-evicts.md).
- The slab reads are now the longest phase, and slower than before (20 to 23 s). I did not trace that; prefetching more for each node would
  put more load on the same few holders. Spreading a hot file over its readers would remove both this time and the eviction.

## On one machine

At `02f04589`, the same storm with one process and four small projections a node passed with 256 daemons of 64 MiB. With 1,000 it **failed**:
`mayfly-bench` exited with an error after the stage-in. Its message was not kept, and the cause is unknown.

## Saturated links and slow machines

An independent tester (a model) made these runs at commit `bfcb703c`, each once, and wrote the questions first:

1. In each phase, when have half, 90% and all of the machines finished, and what do they do until then?
2. The processors were the limit so far. When the job saturates the links instead, and a machine is destroyed at that
   peak: are healthy nodes evicted, does a call fail, and how far is the job from the links' limit?

32 cores cannot run 16,384 workers, so the smallest set that answers them is 256 machines of 2 cores. The method was the
one above, with each worker's phases logged and each machine sampled twice a second. The hosts stole up to half of a
machine's processor time. Counts of evictions are of both stores, whose logs were mixed.

| Run | Conditions | Outcome |
|---|---|---|
| A | No injected fault. Raw TCP from all to all gave 103 MiB/s a node | Failed with `EIO` |
| B | The 14 machines with the most stolen time replaced | Passed, every byte right: 159 s, against a limit of 23 s |
| C | As B, with links of 300 Mbit/s | 32 evictions of 23 healthy nodes; the benchmark's own connections then timed out |

**Run A.** Five machines that lost 0.7 to 1.1 of their 2 cores were evicted ten times for a degraded data path. One was out
of the store as the workers began, and 60 s later its workers got `EIO` from `open`.

**Run B.** Seconds from the start of each phase. The limit is the MiB that a node must send, at raw TCP's rate. The shares are of
both cores of the median machine, until 90% had finished. *Kernel* is mostly the network and its tunnel.

| Phase | Limit | Half | 90% | Last | Daemons | Workers | Kernel | Stolen | Idle | Disk busy | MiB sent: needed, mean, most | A request: median, p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Stage-in | 4.8 | | about 21 | 26.6 | | | | | | | 492 | |
| Read projections | 2.4 | 4.9 | 6.9 | 12.1 | 8% | 3% | 34% | 13% | 40% | 0% | 250, 279, 334 | 0.57, 3.0 |
| Read slabs | 1.2 | 11.6 | 15.3 | 16.8 | 4% | 4% | 17% | 7% | 66% | 0% | 122, 223, 1,880 | 0.0002, 2.0 |
| Write intermediates | 4.7 | 8.2 | 10.8 | 20.6 | 19% | 3% | 32% | 12% | 32% | 7% | 488, 503, 589 | 1.6, 5.4 |
| Read intermediates | 4.7 | 10.5 | 15.0 | 25.7 | 7% | 3% | 34% | 12% | 42% | 0% | 488, 843, 945 | 1.7, 9.8 |
| Write checkpoints | 0.6 | 1.5 | 2.0 | 4.1 | 12% | 1% | 27% | 7% | 51% | 5% | 61, 60, 66 | 0.47, 2.1 |
| Write the shared one | 1.2 | 4.4 | 4.7 | 5.2 | 10% | 3% | 24% | 8% | 55% | 2% | 126, 131, 178 | 0.07, 0.85 |
| Read checkpoints | 0.6 | 1.1 | 1.7 | 2.8 | 4% | 2% | 26% | 9% | 59% | 0% | 61, 64, 78 | 0.28, 1.4 |
| Read the shared one | 0.6 | 1.4 | 2.0 | 4.0 | 9% | 3% | 29% | 11% | 45% | 0% | 63, 73, 91 | 0.006, 0.53 |
| Write results | 1.2 | 2.2 | 2.7 | 5.8 | 11% | 2% | 31% | 9% | 45% | 7% | 122, 122, 128 | 0.74, 2.4 |
| Remove intermediates | 0 | 1.3 | 2.9 | 4.0 | 7% | 1% | 18% | 9% | 64% | 0% | 0, 7, 50 | 0.10, 0.78 |
| Three phases of one rank | 0 | | | 3.9 | | | | | | | | |
| Stage-out | 1.2 | | about 21 | 27.2 | | | | | | | 122 | |
| All | 23 | | | 159 | | | | | | | 2,395 | |

What idle machines waited for is inferred from the traffic:

- The tail is 37 s of the workers' 105 s. In each phase that moves data, the last five machines lost 41 to 59% of their time to their hosts, and the median one 7 to 13%.
- Slabs wait for one holder, which sent 15 times a node's share. That alone takes 18 s.
- Reading intermediates sends 1.7 times the bytes that are read, and slabs 1.8 times. Not traced.
- For 18 s of the stage-out every machine sent 15 MiB/s at 28% busy, and for 9 s almost nothing.
- A serial `mkdir` takes 46 to 71 ms on the idle store. Not traced.
- The benchmark's barrier costs up to 1.7 s for each phase.

**Run C.**

| Phase | Limit | Half | 90% | Last | Idle | The median link's use | MiB sent: needed, mean, most |
|---|---|---|---|---|---|---|---|
| Stage-in | 13.7 | | about 45 | 117 | | | 492 |
| Read projections | 7.0 | 10.8 | 13.0 | 18.5 | 42% | 62% | 250, 296, 371 |
| Read slabs | 3.4 | 57.4 | 60.3 | 64.3 | 59% | 22% | 122, 502, 2,363 |
| All phases, had they run | 67 | | | | | | 2,395 |

During the slab reads a healthy node was evicted about every 2 s, and stayed out for 5 to 16 s. The stage-in waited 70 s
for one machine, which one of the stores had evicted for 71 s. The coordinator then lost a healthy machine to a TCP timeout
of 15 s, so question 2 is answered only for the evictions. No call of the store had failed until then.

Runs A and C led to [the present rules for suspects](slow-nodes.md), which have not yet run on separate machines.

## Bringing the job towards its limit

Questions, written before the machines were started:

1. Where does the time go at `cd47aa63`, with unlimited links and with 300 Mbit/s? Do the new rules for suspects keep
   healthy nodes in the store? Hot files, the tail and a single coordinator only show at full size, so this needs 256 machines.
2. What does each change gain between machines, with a real round trip? This machine's kernel cannot delay packets. 32
   machines answer that.
3. After the changes: the same table on 256 machines, also with one destroyed at the peak.

The tables are in [where-the-time-goes.md](where-the-time-goes.md).
