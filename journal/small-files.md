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

## Not solved: trimming the heap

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

**A single trim is still not bounded.** Refusing to trim a large heap would leave an emptied store
without capacity. Allocating the free chunks and releasing them one by one reaches, again, one arena.
The fix is an allocator that purges in steps, which changes every footprint that the budget charges.
