# Keeping resident memory under `--memory`

## Problem

Counting the bytes in use is easy, but the promise is about resident memory, and freed memory has to
stay resident, because a page fault costs ten times a copy. Full blocks come from an arena of 16 KiB
pages; small blocks and metadata come from the heap. Neither can reuse what the other has freed.

All figures come from a 32-core VM that was **busy with builds**.

## Arena and heap

A 64 MiB store is filled with 3,901-byte files, some are deleted, and it is filled again with 64 KiB
files. The process has 73 MB resident after the first fill. The test's limit is the store, the
process at its start, and 6 MiB.

| Mechanism | All files deleted | Every second file deleted |
|---|---|---|
| Accounting only | 140 MB | 107 MB |
| When one side grows past the budget, the other returns free memory | within the limit | 107 MB |
| **The same, and the RAM tier shrinks by the measured excess** | within the limit | within the limit |

`malloc_trim` cannot return a hole that is smaller than a page. So the store reads the resident set
size after each 1/256 of its RAM is allocated or freed, and gives up what the rest of the process
uses too much. With a disk that causes spilling; without one, an earlier ENOSPC. It also covers
another component that overruns its part. Slabs inside arena pages (reasoned about only) would
strand memory in the same way. Only compaction would recover it.

A page that the arena returns lies in a transparent huge page, and khugepaged may make it resident
again. Its 64 MiB region is marked `MADV_NOHUGEPAGE` until all its pages are back in use.

## Wrong guesses

- **Trimming is quick.** After 8 million small files were freed, `malloc_trim` took 27 s, which would
  cost a node its lease. glibc had left the small chunks in its fast bins, to coalesce them all at
  once. With `M_MXFAST` at 0 it took 1.1 s, and the frees themselves 42 s instead of 25 s (one run
  each). That is 0.3 s to drop one shard copy of 62,500 files, under the executor's mutex.
- **Thread caches can grow with the arena.** While the arena was small, each thread exchanged 2 pages
  at a time, and 8 threads that only allocate and free took 141 us for each MiB, against 3 us for one
  thread. Sizing the caches from the budget gives 27 us at 512 MiB, and 2.8 us with a 2 GiB arena.

## Small files

8 million files in 128 shard copies, each with records of 25+10 and 9+35 bytes and 100 bytes of data:

| | First 0.8 million | Last 0.8 million |
|---|---|---|
| Charged for each file, without its data | 344 bytes | 344 bytes |
| Resident for each file, without its data | 314 bytes | 314 bytes |
| Time to insert one, two runs | 7.5, 8.5 us | 18, 16 us |

Memory is flat and time is not. The trees hold only pointers, so each comparison can miss the cache.
Keys inside the tree nodes (reasoned about only) would add about 40 bytes to each of a file's three
entries, and exceed 400. A tree entry is charged as if its node were half full: counting real node
allocations would make the upper bound for one insertion several nodes.

## The division

| `--memory` | Nodes | Store | Each main pool | Overhead |
|---|---|---|---|---|
| 64 MiB | 1,000 | 20 MiB | 2 MiB | 27 MiB |
| 64 MiB | 8 | 28 MiB | 2 MiB | 19 MiB |
| 512 MiB | 32 | 464 MiB | 2.7 MiB | 26 MiB |
| 4 GiB | 8 | 3,631 MiB | 59 MiB | 82 MiB |
| 384 GB | 256 | 375 GB | 256 MiB | 6 GB |

The overhead (18 MiB, 8 KiB for each peer, and 1/64 of the memory) is an estimate that has not been
checked against a whole daemon. At 512 MiB without a disk, a 5% reserve for re-protection leaves 86%
of the raw capacity for data, provided that all nodes fill evenly.

## Leaner pools

With pools of 1/64 and client buffers of 1/32 of the memory above 512 MiB, 32 nodes of 2 GiB held
data in 71% of their memory at the first `ENOSPC`. With 1/256 and 1/128 they hold 76% (one run each,
with different writers). A run with an SSD tier gave no figure, because its read-back timed out on the
busy machine. In three alternating runs the main job took 4.3 to 4.5 s in RAM and 7.3 to 7.7 s on disk
with the smaller pools, against 4.3 to 4.4 s (9.6 s in the first run on the VM) and 7.2 to 7.5 s before.

Later the resident set was measured after each 1/1024 instead, the overhead became 1/128, and a nearly
full store began to borrow the block cache (rebalancing.md). Full daemons of 2 GiB then peaked at
94.6% of `--memory`, with idle staging and client pools.
