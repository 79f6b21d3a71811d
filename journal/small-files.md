# Eight million small files

[docs/performance.md](../docs/performance.md) has the whole run. These are the things that were
suspected of growing, and what became of each.

## Dropping shard copies

This had been estimated for one copy, at 0.3 s. But an evicted node can lose all 128 in one view
change. Figures from `store_benchmark` on a busy machine:

| Longest time in one callback | All at once | In steps |
|---|---|---|
| 8 million small files on one node | 21.0 s | 0.13 s |
| A full disk of 2 TB | 12.6 s | 0.26 s |

So it was not a problem of small files alone: any full node would have lost its lease again just after
rejoining. The first step still runs at once, so that a small copy's space is free immediately.

## Stage-in

A small file cost four replicated mutations: create, write, close and set the attributes. One
request now does all four, for files of up to 256 KiB. The daemons' processor time for each file fell
from 781 and 879 us to 219 us (busy machine; the staging code was reorganized in between, so not all
of it is this change). Holes, existing names and archive errors take the general path.

## Insertion time, and the cost of one operation

Insertion had seemed to grow from 8 to 17 us. On a quiet machine it grows from 2.2-2.4 to 3.1-3.4 us,
of the 240 us that staging a file costs. Four changes were built and timed there, each four times,
with `metadata_benchmark`. It counts the protocol code of all nodes, and no system call.

| Processor time in us | Create, close | Stat | Unlink | Create, write, close |
|---|---|---|---|---|
| Unchanged | 28.3-34.7 | 7.6-9.5 | 14.7-19.4 | 49.8-54.8 |
| Overwrite a record of equal size in place | 27.1-30.4 | 8.4-9.2 | 14.9-17.9 | 49.5-51.3 |
| That, and 16 key bytes inside the tree nodes | 28.5-32.5 | 8.5-9.9 | 14.8-17.8 | 49.1-54.4 |
| Encode one-byte numbers inline, and reserve the output | 27.5-30.1 | 8.0-11.1 | 15.3-19.0 | 49.2-56.9 |
| Free lists of coroutine frames for each thread | 25.8-29.9 | 7.2-9.4 | 14.3-16.1 | 46.3-47.5 |

A profile had blamed the record tree for a sixth of the time, yet key prefixes gained nothing here.
They did cut insertion at 8 million files to 2.7-2.8 us, for 38 bytes more a file. Only the free lists
are outside the noise, at 2 to 5 us, where one mutation costs real daemons over 100. None was
kept: the time is in system calls and thread switches.

## Trimming the heap

`malloc_trim` holds an arena's lock while the kernel frees its pages. It took 0.25 s after 8 million
files on one node and 0.9 s after a full disk's index, and up to 1.6 s on a busy machine. That is
close to a lease, and a heap of tens of gigabytes of small files would exceed it. The options were
only reasoned about. Trimming more often revisits every free chunk each time. Releasing pages outside
the lock reaches only the calling thread's arena. Slabs in the page arena would bound it, but waste
up to half a page on buffers of several KiB.

Any allocation under the executor's mutex waits for that lock, so a trim does hold up all requests and
lease renewals. Later runs of `store_benchmark files`, one each, at a load average of 50 to 70:

| Files on the node | One trim after all were freed | A trim for each 64 MiB freed |
|---|---|---|
| 6 million (2.7 GB) | 0.38 s | Up to 0.78 s |
| 24 million (10.6 GB) | 1.86 s | Stopped after 500 s |

So trimming early is worse. Copies are interleaved in the heap, and a half-freed heap has the most
chunks, each of which costs a system call in every trim. That exposed a second problem: such a heap's
holes count as excess, and the store trimmed every 10 s for as long as there was any. A heap of 256 MiB
or more is now trimmed again only after it has shrunk by 1/256 of the memory.

A single trim was still not bounded.

| Option | Verdict |
|---|---|
| Refuse to trim a large heap | Reasoned only. An emptied store would have no capacity |
| Allocate the free chunks, and release them one by one | Reasoned only. It reaches one arena, and `free` itself can return gigabytes under the lock |
| jemalloc 5.3 or mimalloc 2.0 | Measured below. Neither stalls, but their size classes cost small files up to a quarter more RAM, and they return less |
| **A heap for stored objects only** | Built: `src/base/store_heap.h`. Best fit and boundary tags as in glibc, so the footprints and the compactor stay as they are |

It lists the free chunks that may have resident pages, so a release visits each of them once, and it calls
`madvise` outside its mutex. A growing arena releases for 5 ms for each batch of pages. One run each, on a busy machine:

| Files that were freed | `malloc_trim` before | Releasing now | Its longest step | `malloc_trim` now |
|---|---|---|---|---|
| 4 million | 0.46 s | 0.40 s | 7 ms | Under 1 ms |
| 24 million | 1.86 s | 3.1 s | 37 ms | Under 1 ms |

A file still takes 344 resident bytes, and inserting one took 5.4 us against 5.2 us.
glibc's heap is still trimmed at once. It holds the
bounded pools and what clients have open, but no longer grows with the stored data.

### The libraries

A test program allocated 2 GiB of buffers of one size, freed three quarters at random, and purged while another thread
allocated and freed. One run each, at a load average of 140, with default settings.

| | glibc | jemalloc | mimalloc | `StoreHeap` |
|---|---|---|---|---|
| Resident for each charged byte: buffers of 2,100, 3,901, 4,096 and 8,192 bytes | 1.00 | 1.21, 1.08, 1.26, 1.26 | 1.23, 1.05, 1.25, 1.25 | 1.00 |
| Resident after the purge, of the 2 GiB, for the same sizes | 57, 45, 44, 34% | 109, 30, 86, 56% | 123, 105, 125, 125% | 57, 45, 44, 35% |
| Longest stall of the other thread | 1,229 ms | 10 ms | 2 ms | 46 ms |
| One allocation and free of 3,901 bytes, with 1 and 8 threads that do nothing else | 56, 119 ns | 26, 60 ns | 21, 61 ns | 68, 553 ns |

Capacity in RAM decided it. The price is the single mutex: it allows 14 million buffers a second, and a daemon
was not benchmarked with it.

That program also found a mistake. Bins were first in, first out, so the other thread's brief allocations went
through all released chunks and touched them again, and one purge took 65 s. Resident chunks are now used first.
