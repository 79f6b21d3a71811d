# Readers of a hot file as relays

## Problem

All 16,384 ranks on 256 machines read slabs of the same files in the same order. One holder sent 15 to 19 times a node's share. On links of
300 Mbit/s the phase took 64 s against a limit of 3.4 s ([the bug](bugs/core-hot-file-overloads-its-primary.md)). A node's 64 ranks
together read nearly all of each file, at offsets that change with its size. So most reads are small, and few are predicted exactly.

## Design

| Question | Options | Choice |
|---|---|---|
| Who supplies a block | Both copies; a home node for each block, by hash; an earlier reader | An earlier reader. Two copies only halve the load. Home nodes fetch what they do not read, which doubles the bytes of a file with few readers. Neither was built |
| Who knows the readers | The inode's holders; a table at each chunk's primary | The table. Holders do not say which blocks they read, and ranks often read disjoint slabs. It has 8 regions of 1 MiB for each shard, and losing it costs only time |
| Validity | Leases on relays; the version | The version. A relay keeps only what it read under a delegation of that version, and the reader checks its own delegation afterwards. A writer recalls what it did before |
| Cycles | Timeouts; an order | The primary numbers the requests, and one waits only for a fetch with a lower number. A relay takes its reply's memory after that wait |
| The cost for disjoint slabs | | A small read's request for a plan brings the data. A large one pays one more round trip. Only a repeated reader copies blocks to its cache |

At first a relay computed a new checksum for each block of its table, so a bit that flipped in that memory would have reached other nodes. Now the table keeps the writer's
checksum, or computes one at the insertion if the block has several buffers or a hole. A reader that finds a mismatch uses its next source. The relay's own processes still read its table unverified.

## Results

On 256 machines, one run each. The new build has other changes too, among them [fewer repeated fetches](repeated-fetches.md).

| `read-slabs` | Half, s | Last, s | MiB sent: mean, most (122 are needed) |
|---|---|---|---|
| Unlimited links, before | 12.9 | 15.8 | 274, 2,531 |
| With relays | 3.9 | 8.1 | 157, 224 |
| The same, without a limit on TCP's segment size | 2.9 | 6.1 | 147, 202 |
| 300 Mbit/s, before (other machines) | 57.4 | 64.3 | 502, 2,363 |
| With relays | 9.0 | 11.1 | 144, 190 |

The relays' own gain is from the simulator, with links of 300 Mbit/s and a round trip of 2 ms, and the planted bug `hot_files_not_relayed` for
"without". Sizes have a Pareto distribution, and a node has 32 processes. The simulator is deterministic, but small changes move a time by 10%.

| Workload | Limit, s | Without: s, busiest over mean | With |
|---|---|---|---|
| 256 nodes, slabs of 64 files of 500 kB | 0.8 | 15.0, 7.2 | 2.2, 1.41 |
| 256 nodes, one file of 15 MB | 0.4 | Not timed: a node was retired as slow | 1.5, 2.35 |
| 64 nodes, one file of 15 MB | 0.4 | 10.7, 12.0 | 1.2, 2.1 |
| 48 nodes, slabs of 200 files of **equal** size | 2.6 | 4.4, 1.22 | 4.8 to 5.3, 1.2 to 1.3 |

The last row is the cost. With many equal files and few nodes, the readers drift apart and hashing alone balances them.

With 32 local daemons reading one new file at once, the busiest sent these multiples of the file (three alternating runs; the mean is 0.94 to 1.09).

| | Mount | Preload | Preload, 16 KiB a call | C API | S3 |
|---|---|---|---|---|---|
| 15 MB, without | 8.4 | 8.4 | 8.4 | 8.4 | 8.4 |
| 15 MB, with | 1.9 | 1.8-1.9 | 2.0-2.2 | 1.8-3.2 | 2.4-2.6 |
| 1 MB, without | 15 | 16 | 28 | 16-17 | 15 |
| 1 MB, with | 2-3 | 2 | 3.7-4.0 | 2-3 | 2.3 |

While 16 daemons scanned 120 files, a killed node cost the others nothing, and a stopped one 2.2 s. Every byte was right.

## Each step, in the simulator

| Step | Effect |
|---|---|
| A second child while the relayed bytes are below 120% of the relayed reads | Busiest over mean 1.45 to 1.7. The early readers stay early, and holders send on top |
| The same from all of a node's traffic, at 105% | 1.36 at 120%, 1.20 at 105%; 5.4 s to 4.8 s. **Kept** |
| No child while a node is 2 MiB in deficit | 11.1 s instead of 4.8 s: each refusal ended a branch. **Dropped**; a refusal now uses up no offer |
| Offers for each block | Neighbouring slabs share a block, so a slab had two relays. Offers counted in bytes cut the relay requests by a quarter |
| Whole regions, once a node has read 8/9 of the last ones | At 256 nodes, 70,000 requests instead of 317,000, and 2.2 s instead of 2.0 s. **Kept**, since the simulator charges nothing for a request and a primary answers all plans of a file |
| Whole files instead of regions for predictions | No gain: 1.05 and 1.23 s against 1.04 s. **Dropped** |
| Forwarding in parts of 256 KiB | 3.6 s to 3.0 s. Parts of 128 KiB gave 2.7 s for twice the requests |
| A timeout of its own, from 1 s | Replaced by [the repetition of late reads](avoiding-slow-nodes.md). One 15 MB file beside four of 64 nodes at 6 MB/s: 6.7 s to 2.8 s for the others |
| The holders send 1 to 4 MiB of a region again, instead of 256 KiB | No gain |
| Wider trees | With random pauses of 30 ms on 160 nodes, 1.83 s against 1.73 s, and a ratio of 1.6 against 1.4. **Wrong guess:** depth is not what costs |

On 8 local daemons at a load average of 50, slabs took 3.6 s (2.7-4.8) with relays and 2.5 s (2.0-3.2) without. There, relays can spare the holders only two
or three readers, so a store below nine nodes uses none. On 20 hosts in namespaces at 100 Mbit/s, one run each took 4.3 s with and 4.6 s without.

## What stands in the way

- **One file cannot reach 1.5.** A tree that widens has nodes with two children, and the first four readers use the holders. The ratio holds over many files.
- **At 300 Mbit/s the phase takes 3.3 times its limit.** Raw TCP gave 25.8 MiB/s there in an earlier run, at which the busiest node alone needs 7.4 s.
- **With unlimited links the machines are half idle,** and the last ones are the slow machines. A node of 2.5 GB predicts about three files ahead for each of 64 processes.
- A paused primary delays a hot read for up to 2 s, the timeout of a plan.
- A file with a writer, or one that is still being imported, has no version to cache by and is not relayed.
