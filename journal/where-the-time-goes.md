# Where the main job's time goes

The [questions](main-job-on-256-machines.md#bringing-the-job-towards-its-limit) were written first. "Before" is `cd47aa63` and "after" is `0f17838b`.

## Method

The command of [docs/performance.md](../docs/performance.md#the-main-job-on-separate-machines): 16,384 preloaded workers on 256 VMs of 2 cores, with a second store
as the archive. The machine of the benchmark's coordinator has 8 cores. The network is tunnelled through the machines' cores, with a round trip of 2 ms and an MTU of 60,000. Their hosts steal
up to half of the processor time. The job has 61.5 GiB of input, since 30 TB do not fit these machines. Every byte is checked.

- **The limit** is the bytes that a node must send, 2,395 MiB in all, at the link's rate. A read or a write with a local first copy crosses the network once, and a shared file or a stage-in
  from this archive twice. Without a limit on the links, the rate is that of raw TCP from all to all on the same machines.
- **Half, 90% and last** are the times until that share of the machines had finished. In staging, a machine has finished when it has moved 95% of its bytes.
- **The shares** are of the median machine's cores, until 90% had finished. *Kernel* is all other busy time, mostly the network and its tunnel. *Link* is the busier direction.
- The three phases of one rank take 0.2 s together and have no row. The barrier's row is the benchmark's own cost, which every phase of the workers contains.

## Result

| Aim | Before | After | |
|---|---|---|---|
| Unlimited links: twice the limit of 14.4 s | 116 s, 8.1 times, and a live node evicted | 77 and 78 s, 5.4 times | **Missed** |
| The same, against raw TCP with the daemons' segments of 8,960 bytes (22.2 s) | 5.2 times | 3.5 times | **Missed** |
| 300 Mbit/s: 134 s, twice the limit of 67 s | Failed with `EIO` after 8 revoked leases | 137 s | **Missed** by 2%. Raw TCP would need 87 s |
| The same: no phase over 3 times its limit | | The stage-out takes 4.4 times, and the others at most 2.6 | **Missed** |
| Bytes sent over bytes needed: 1.15 | Up to 2.7 | At most 1.14 | Met |
| The busiest node's bytes over the mean: 1.5 | 7.7 | At most 1.5, but 2.9 in the slabs of one of four runs | Met in three runs |
| A destroyed machine: 5 s more | | 151 s against 137. The phases before the fault differed by 4.5 s, its own by 4.5 s, the later ones by 5.3 s | **Not shown** |
| No error, wrong byte, or eviction or retirement of a live node | Failed in 3 of 4 runs, and the fourth retired a node | None in the four final runs | Met |

The destroyed machine was evicted 2.8 s after the signal to destroy it. Its workers' repeated and moved work is part of the 151 s.

## Before, unlimited links

Raw TCP gave 166 MiB/s a node, and 108 with segments of 8,960 bytes. This run was made between the two runs of the next table, on the same machines.

| Phase | Limit, s | Half, s | 90%, s | Last, s | Daemons | Workers | Kernel | Stolen | Idle | Disk | Link, MiB/s | MiB a node: read or written; sent, mean; most | Retransmits | A request, s: median; p99 | Stolen, last five |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| stage-in | 3.0 | 12.4 | 13.0 | 17.3 | 19% | 0% | 36% | 10% | 34% | 0% | 40.0 | 526; 621 | 356 |  | 32% |
| barrier | 0.0 | 1.3 | 1.8 | 2.1 | 1% | 0% | 6% | 0% | 93% | 0% | 0.2 | 0; 1; 16 | 13 | 4e-08; 2.4e-07 | 0% |
| read-projections | 1.5 | 3.6 | 5.0 | 8.9 | 9% | 1% | 43% | 10% | 36% | 0% | 55.9 | 366; 275; 331 | 196 | 0.45; 2.2 | 38% |
| read-slabs | 0.7 | 18.3 | 20.0 | 25.0 | 4% | 3% | 17% | 2% | 72% | 0% | 18.5 | 375; 327; 2531 | 402 | 0.0021; 2.7 | 2% |
| write-intermediates | 2.9 | 6.7 | 8.4 | 13.1 | 22% | 2% | 38% | 11% | 26% | 8% | 60.0 | 488; 504; 581 | 192 | 1.4; 3.6 | 16% |
| read-intermediates | 2.9 | 7.6 | 10.2 | 18.0 | 9% | 3% | 43% | 11% | 32% | 0% | 80.8 | 488; 818; 1430 | 492 | 1.3; 6.3 | 31% |
| write-checkpoints | 0.4 | 1.1 | 1.5 | 2.1 | 14% | 2% | 32% | 5% | 47% | 6% | 40.4 | 61; 62; 66 | 10 | 0.48; 1.4 | 35% |
| write-shared-checkpoint | 0.8 | 3.5 | 3.7 | 4.6 | 10% | 2% | 27% | 4% | 55% | 3% | 34.7 | 63; 129; 179 | 74 | 0.056; 0.59 | 11% |
| read-checkpoints | 0.4 | 0.9 | 1.2 | 1.7 | 5% | 3% | 34% | 7% | 51% | 0% | 53.8 | 61; 64; 123 | 44 | 0.2; 0.9 | 2% |
| read-shared-checkpoint | 0.4 | 1.2 | 1.7 | 3.4 | 8% | 3% | 34% | 8% | 46% | 0% | 42.8 | 63; 73; 84 | 91 | 0.0067; 0.28 | 6% |
| write-results | 0.7 | 1.6 | 2.1 | 3.6 | 12% | 2% | 38% | 6% | 42% | 8% | 60.0 | 122; 123; 126 | 25 | 0.57; 1.6 | 33% |
| remove-intermediates | 0.0 | 0.8 | 1.0 | 1.7 | 12% | 2% | 32% | 7% | 46% | 0% | 0.4 | 0; 1; 6 | 18 | 0.077; 0.45 | 3% |
| stage-out | 0.7 | 11.1 | 11.4 | 16.8 | 11% | 0% | 23% | 2% | 63% | 4% | 21.4 | 247; 315 | 31 |  | 36% |
| All, without barrier | 14.4 |  |  | 116.4 |

## After, unlimited links

The first of two runs. The second took 78.3 s.

| Phase | Limit, s | Half, s | 90%, s | Last, s | Daemons | Workers | Kernel | Stolen | Idle | Disk | Link, MiB/s | MiB a node: read or written; sent, mean; most | Retransmits | A request, s: median; p99 | Stolen, last five |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| stage-in | 3.0 | 8.7 | 9.2 | 11.4 | 24% | 0% | 43% | 13% | 20% | 0% | 58.3 | 522; 650 | 332 |  | 19% |
| barrier | 0.0 | 0.3 | 0.4 | 0.4 | 2% | 0% | 8% | 0% | 89% | 0% | 2.0 | 0; 1; 6 | 2 | 4e-08; 2.1e-07 | 1% |
| read-projections | 1.5 | 3.8 | 4.8 | 7.8 | 11% | 5% | 43% | 11% | 30% | 0% | 54.1 | 366; 255; 332 | 231 | 0.52; 1.7 | 25% |
| read-slabs | 0.7 | 2.8 | 3.1 | 6.0 | 8% | 8% | 34% | 4% | 44% | 0% | 45.0 | 375; 127; 178 | 41 | 5.6e-05; 0.18 | 16% |
| write-intermediates | 2.9 | 6.8 | 8.5 | 14.7 | 22% | 4% | 38% | 11% | 24% | 7% | 60.0 | 488; 506; 561 | 180 | 1.4; 3.5 | 27% |
| read-intermediates | 2.9 | 4.8 | 6.5 | 10.7 | 9% | 6% | 44% | 13% | 28% | 0% | 80.0 | 488; 505; 589 | 302 | 0.86; 3.6 | 12% |
| write-checkpoints | 0.4 | 1.0 | 1.4 | 2.6 | 16% | 2% | 33% | 5% | 44% | 6% | 44.2 | 61; 62; 66 | 14 | 0.44; 1.3 | 18% |
| write-shared-checkpoint | 0.8 | 4.3 | 4.7 | 5.4 | 8% | 2% | 23% | 3% | 63% | 2% | 27.7 | 63; 130; 163 | 78 | 0.053; 0.75 | 12% |
| read-checkpoints | 0.4 | 0.7 | 1.0 | 1.8 | 6% | 3% | 34% | 6% | 49% | 0% | 64.9 | 61; 62; 69 | 28 | 0.23; 0.81 | 20% |
| read-shared-checkpoint | 0.4 | 1.0 | 1.3 | 2.2 | 10% | 4% | 38% | 9% | 37% | 0% | 53.6 | 63; 69; 85 | 81 | 0.005; 0.3 | 28% |
| write-results | 0.7 | 1.5 | 2.2 | 4.2 | 11% | 2% | 36% | 6% | 44% | 8% | 57.1 | 122; 124; 130 | 34 | 0.5; 1.6 | 38% |
| remove-intermediates | 0.0 | 0.7 | 1.0 | 1.5 | 11% | 2% | 32% | 7% | 47% | 0% | 0.5 | 0; 1; 4 | 17 | 0.081; 0.47 | 6% |
| stage-out | 0.7 | 5.8 | 6.4 | 8.4 | 16% | 0% | 26% | 2% | 55% | 5% | 20.1 | 128; 183 | 6 |  | 30% |
| All, without barrier | 14.4 |  |  | 76.9 |

## After, links of 300 Mbit/s

The limit counts 35.8 MiB/s. Raw TCP reached 27.5.

| Phase | Limit, s | Half, s | 90%, s | Last, s | Daemons | Workers | Kernel | Stolen | Idle | Disk | Link, MiB/s | MiB a node: read or written; sent, mean; most | Retransmits | A request, s: median; p99 | Stolen, last five |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| stage-in | 13.7 | 20.3 | 20.8 | 23.6 | 14% | 0% | 45% | 7% | 32% | 0% | 25.4 | 531; 590 | 589 |  | 45% |
| barrier | 0.0 | 1.3 | 1.7 | 2.0 | 1% | 0% | 8% | 1% | 90% | 0% | 0.8 | 0; 3; 15 | 23 | 4e-08; 2.8e-07 | 0% |
| read-projections | 7.0 | 9.6 | 10.4 | 14.5 | 7% | 2% | 46% | 5% | 39% | 0% | 25.8 | 366; 266; 319 | 578 | 1.6; 4.3 | 40% |
| read-slabs | 3.4 | 8.0 | 8.2 | 8.8 | 6% | 5% | 34% | 4% | 49% | 0% | 16.8 | 375; 132; 163 | 87 | 7e-05; 0.55 | 10% |
| write-intermediates | 13.6 | 19.0 | 20.6 | 25.0 | 12% | 1% | 43% | 6% | 37% | 4% | 24.7 | 488; 507; 571 | 975 | 4.2; 8 | 36% |
| read-intermediates | 13.6 | 17.7 | 18.9 | 21.6 | 6% | 3% | 47% | 7% | 36% | 0% | 28.5 | 488; 534; 600 | 1377 | 3.5; 12 | 45% |
| write-checkpoints | 1.7 | 3.0 | 3.5 | 4.3 | 8% | 1% | 35% | 5% | 49% | 3% | 17.7 | 61; 62; 67 | 74 | 1.7; 3.3 | 1% |
| write-shared-checkpoint | 3.5 | 7.7 | 8.0 | 8.5 | 7% | 2% | 31% | 4% | 55% | 1% | 16.3 | 63; 130; 165 | 97 | 0.15; 1.1 | 40% |
| read-checkpoints | 1.7 | 2.3 | 2.6 | 3.1 | 5% | 2% | 43% | 5% | 44% | 0% | 24.5 | 61; 65; 78 | 172 | 1.1; 2.2 | 8% |
| read-shared-checkpoint | 1.8 | 2.5 | 2.8 | 3.5 | 8% | 3% | 46% | 7% | 35% | 0% | 26.1 | 63; 72; 83 | 131 | 0.0051; 0.9 | 16% |
| write-results | 3.4 | 5.0 | 5.5 | 6.9 | 8% | 1% | 42% | 4% | 45% | 4% | 22.9 | 122; 126; 133 | 323 | 1.9; 4 | 46% |
| remove-intermediates | 0.0 | 0.9 | 1.1 | 1.7 | 11% | 2% | 36% | 7% | 44% | 0% | 0.4 | 0; 1; 5 | 6 | 0.1; 0.52 | 40% |
| stage-out | 3.4 | 10.8 | 11.7 | 15.0 | 11% | 0% | 27% | 2% | 58% | 4% | 10.7 | 126; 179 | 11 |  | 49% |
| All, without barrier | 66.9 |  |  | 136.7 |

## Every run

Seconds. Runs in one row shared their machines, and are in their order. Only those are comparable.

| Machines | Raw TCP, MiB/s a node | Runs |
|---|---|---|
| 32 | 269 | Before: 59.0, 55.6 |
| 256 | 25.8 at 300 Mbit/s | Unlimited: lost, because one machine had not got the programs. Before, at 300 Mbit/s: `EIO` in the slabs |
| 48 | 193 | `047cb106`: over 85, cut off by my own timeout, like two runs with larger pools. At 300 Mbit/s: 145.5 |
| 256 | 195 | `8ad8e1fa`: 81.9. The same without the segment limit: 55.7. Before: 133.8, with an eviction and a retirement. `8ad8e1fa` at 300 Mbit/s: 165.5, and [the coordinator's node was evicted](bugs/core-saturated-link-evicts.md) |
| 48 | 211 | `6d93597b` without, with and without the segment limit: 41.1, 46.1, 40.7. At 300 Mbit/s without and with it: 116.0, 112.9 |
| 256, slow ones | 137 | `1421690f`: 135.5. Before: 189.0, with a retirement. `1421690f`: 128.9, with a retirement; I did not check that node's speed |
| 256 | 166 | After: 76.9. Before: 116.4, with an eviction. After: 78.3. At 300 Mbit/s: 136.7. The same with a machine destroyed: 151.0 |

On 8 local daemons nothing changed beyond the spread. Medians (min-max) of three alternating runs on an idle VM, before and after: the main job 3.80 (3.69-3.83) and 3.62 s (3.54-3.92);
with a daemon killed 3.94 and 3.92; without the preload library 5.24 and 5.29; a reconstruction 2.79 and 2.82. At `d6e16a5b`, on another VM, the main job took 3.54 s against 3.43.

## Each change

The machines ran the changes together, so a phase's gain is attributed by its cause. Each file has the change's own gain in the simulator or in namespaces, and what failed.

| Change | Phase | Before | After |
|---|---|---|---|
| [Readers as relays](relay-reads.md) | Slabs | 25.0 s; the busiest node sent 2,531 MiB | 6.0 and 8.0 s; 178 and 383 MiB |
| [No repeated fetches](repeated-fetches.md) | Reading intermediates | 18.0 s; 818 MiB sent | 10.7 and 10.3 s; 505 MiB |
| [Takeover and fewer mutations](staging-takeover.md) | Stage-in | 17.3 s | 11.4 and 11.7 s |
| [Copies by the holder, grouped records](stage-out-at-scale.md) | Stage-out | 16.8 s; 247 MiB sent | 8.4 and 10.1 s; 128 MiB |
| [Connections at the start](namespace-round-trips.md) | A serial `mkdir` | 30 ms | 16 and 20 ms |
| [One receive window](receive-window.md) | Reading intermediates at 300 Mbit/s | 11,790 retransmissions a node (`8ad8e1fa`, other machines) | 1,377, in the same time |
| [Avoiding slow nodes](avoiding-slow-nodes.md) | Writing intermediates | 13.1 s | 14.7 and 13.1 s: **no gain on these machines** |
| Untraced | Writing the shared checkpoint | 4.6 s | 5.4 and 4.9 s: **slower** |

## What stands in the way

1. **The slowest machines.** The tail from 90% to the last is 27 of the 77 s. In the large phases the last five lost 12 to 44% of their time to their hosts, and the median machine 11 to 13%.
   On the slow set, one machine was last in eight phases. A rank's own bytes must pass through its machine's cores, and the store cannot move a rank. I did not measure how idle the last ones were.
2. **The cores.** Until 90% have finished, the four large phases leave 20 to 30% of a machine idle. The kernel and the tunnel take 38 to 44%, and the daemons 9 to 24%. Raw TCP leaves out the
   checksums, the copies and the new pages. In a profile of one machine, zeroing new pages was the largest item, with a sixth of the busy time.
3. **Segments of 8,960 bytes.** They cost raw TCP 35% on this network and the job 11% on 48 machines. The limit stays, since it keeps [renewals from being lost](failover-stall.md),
   larger segments were slower at 300 Mbit/s, and Ethernet has no larger ones.
4. **One archive directory.** The stage-out is 55% idle, since each machine's kernel [serializes the creates and renames](stage-out-at-scale.md) in it.
5. **One inode.** Writing the shared checkpoint is 63% idle. Each flush [rewrites the inode with all its writers](namespace-round-trips.md).
6. **The barrier** takes 0.4 to 2.1 s, and each of the ten phases of all workers pays a part of that. Ranks without work now get no message, which cut the phases of one rank from 3.9 to 0.2 s. Merging each
   machine's messages is not built.

## Wrong guesses

- The run without the segment limit suggested a gain of a third. Alternating runs on 48 machines showed 11%; the rest was probably the tail's spread.
- Larger pools for bytes in flight were to fill the idle cores. They gained nothing.
- A slow `mkdir` was to come from a visit of all nodes. It came from opening connections.
