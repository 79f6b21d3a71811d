# Bytes that are fetched more than once

## Problem

On 256 machines, reading the intermediates sent 1.7 times the bytes that were read, and the slabs 1.8 to 4 times
([the table](main-job-on-256-machines.md)). On 32 machines it was 1.6 and 1.13, so the cause was not the number of nodes. Local
runs had two processes a node and no slow link, and showed nothing.

## Method

Three daemons of `--memory 2500M` with 64 preloaded processes each, in one network namespace whose loopback had 1 Gbit/s. A temporary log
recorded each read, fetch and drop of the block cache. The load average was 40 to 150, so only counts and link-bound times mean anything.

## Causes

**Wrong guess:** predictions beyond a process's run. Those names do not exist, and cost only a lookup. Of the intermediates, no byte was
fetched that was never read. Each surplus byte was fetched twice.

| Cause | MiB, of 1,446 that were read | Change |
|---|---|---|
| A piece of a read found no free [shared page](lent-reads.md) and did not fit the client's buffer. The client then repeated its whole read of up to 4 MiB through the mount. Readahead held the pages, and so did pieces that waited for an earlier, slower one | 411 | The daemon keeps the **remainder**, with its credit, and passes it through the buffer in parts. The client copies pieces in their order of arrival |
| Readahead was dropped after 0.2 s, or after 1 s if the store had lent its memory, while its reader was only queued behind 63 others | 172 | Until 10 s have passed, at most a 32nd of the bytes that are read may be dropped |
| A prefetch whose lookup had come without data read it outside the block cache. A reader waited 20 ms for that, and then sent its own request. That doubles the load of the very holder that is slow | Not seen here: it needs a hot holder. A unit test counts it | The prefetcher takes only what the lookup brings. The rest is an ordinary fetch, which readers share |
| A block that two ranks have read counts as hot, so the table filled with such blocks. A prefetched block then fell to the next insertion after its first read, before its second reader came | 100, of the slabs' 350 | Beside two older retained blocks, a block is also retained for a quarter of a turnover after each use |

## Results

One run each. The first two rows show the gains of the first two changes nearly apart, since the mount has no remainders.

| `read-intermediates` | Fetched over read | Of which after drops | Seconds |
|---|---|---|---|
| Before | 1.40 | 0.12 | 8.8 |
| Before, through the mount | 1.07 | 0.08 | 6.7 |
| After, four runs | 1.03 to 1.05 | 0.03 to 0.04 | 6.3 to 6.6 |

On 48 machines, with the first three changes and others, a node sent 500 MiB for the 488 that it read. With links of 300 Mbit/s it sent 591, and retransmitted
7,836 segments, which are up to 67 MiB.

`mayfly-bench applications` kept its predictions: 12,008 to 12,112 hits against 12,105 to 12,197, in three alternating runs. Their times varied twofold with the load.

At first any piece woke its client. Four readers of 8.6 GB on loopback then slept 7,800 to 8,700 times against 6,900 to 7,400, with 7% more processor time. Now
only the oldest piece does so for the first 10 ms: 6,800 to 7,400 times, and 2.9 to 3.1 processor seconds against 2.5 to 3.1.

The slabs depend on how far the processes drift apart, which here followed the machine's load. So the replacement was compared in a model: the real
table of 39 MiB, a prefetch 6 MB ahead, and readers that lag by a random amount. Fetched over distinct bytes:

| Largest lag, MB | 3 | 6 | 12 | 24 | 24, and no slab is read twice | Misses of a Zipf order |
|---|---|---|---|---|---|---|
| Before | 1.15 | 1.29 | 1.55 | 2.07 | 1.03 | 32.3% |
| A recent use retains beside four older blocks | 1.07 | 1.15 | 1.35 | 1.82 | 1.04 | 32.3% |
| **Beside two (chosen)** | 1.01 | 1.05 | 1.16 | 1.64 | 1.08 | 32.5% |
| The same, for half a turnover | 1.07 | 1.14 | 1.31 | 1.75 | 1.05 | 32.5% |

A recent use that always retains **failed** `PrefetchedFilesDoNotDisplaceAHotFile`.

## Options that were not built

| Option | Why not |
|---|---|
| A piece waits for free pages | Later pieces of the same reads can hold them all |
| A larger pool, or a reserve in it | Readahead on loans and stopped clients have no bound that the pool could match |
| Remainders without the new order | They would hold their credit for as long as the slowest node takes |
| The new order for every read | A read at the end of a growing file would change bytes after the count that it returns. So it needs a known size |
| Readahead stays while its file has a read in progress | It covers no process that computes between its calls, and never frees the readahead of a shared file |
| The retention grows when a dropped fetch is missed | It learns only after seconds, which is most of a phase |

## What stands in the way

- Processes that are further apart than the table is large fetch the same slabs again. At a load of 150 they were 100 files apart, and fetched 1.8 times the distinct
  bytes, which is 0.55 of the bytes that they read. The table is 1/64 of `--memory`.
- Ranks that read different slabs each need the blocks at both ends of theirs: a third more, unless their neighbours are on the same node.
- Abandoned readahead can keep its memory for 10 s, once the allowance of 8 MiB or one pool is used up.
