# Mapped slabs

## Problem

Mapping slabs was the largest part of a reconstruction, and with `O_RDWR` it was slower than on MooseFS. A trace of the requests showed why.
The kernel reads 128 KiB around the first fault, and two further windows as the process goes on. So a slab of 100 KB took three READs in
sequence and 384 KiB. Which process faulted first varied, so the daemon's predictions varied too.

All figures are from `mayfly-bench applications` with 8 nodes and 16 processes, on a VM with a load of 30 to 120. Trust the counts.

## The library reads ahead

At `munmap` the library finds the used pages in `/proc/thread-self/pagemap`. A new mapping gets `MADV_WILLNEED` for what the last two had in
common. Such pages have no readahead mark, so the kernel adds nothing, and a wrong guess leaves it its usual readahead.

| 16,384 slabs of 1.67 GB | Before | After |
|---|---|---|
| READ requests | 28,390 | 19,790 |
| Their bytes | 2.9 GB | 1.9 GB |
| Fetched from other nodes | 4.3 GB | 2.8 GB |
| READs that waited for a fetch | 6,098 | 1,966 |

| Rejected | Why |
|---|---|
| `MADV_RANDOM` while learning | It gives exact ranges, but a process that then reads a whole file makes a round trip for each page |
| `mincore` | It also shows the pages of neighbours and of the previous pass |
| Varying the mapping's address | A fault maps the cached pages of its aligned 64 KiB, which a shift would reveal. It would save at most 64 KiB, which neighbours often need |
| Refusing the kernel's last window | The daemon never learns whether an answered READ was used |
| One descriptor for all processes of a node, by `pidfd_getfd` | It would save the OPEN and RELEASE, but needs the right to trace the daemon |

## The first mapping of a file

Its OPEN had a private thread load the kernel's size, a third of the first pass's requests. Now the daemon only makes the kernel ignore earlier replies, and the
library compares the kernel's size with the mirror's. If they differ it opens again, with the load. Any other open loads the size as before.

## Mappings with `O_RDWR`

A slab woke the daemon's threads 36 times, mostly for private threads that measured the kernel's size or searched `/proc`.

| Change | 4,096 slabs |
|---|---|
| The readahead above | 7,054 READs become 4,675. Daemons' processor time without polling: 10.0 and 10.1 s against 8.7 and 8.2 s |
| `PageCache` remembers a size that both the file and the kernel have had, until anything can lower either | 4,243 private opens become 142, and 8,307 private lookups 4,239 |
| The library lists its writable mappings in its session, so that their `close` needs no search | With the previous row: 9.2 and 9.0 s against 5.8 and 5.7 s. Not timed alone |

What remains is the protocol: 14 messages for a slab, since each open registers a writer and recalls the other nodes. A store sends no
request, so the record that reports a dead node's mappings must exist before it.

Beside MooseFS, at a load of 120 to 140 and with 192 projections, in seconds:

| | Before | After | MooseFS |
|---|---|---|---|
| `map-slabs-rdwr`, two runs | 6.9, 7.5 | 6.8, 5.4 | 6.4, 5.0 |
| `numpy.memmap`, one run | 3.3 | 1.7 | 1.6 |

A wrong guess: from the code, such an open seemed to fetch the attributes three more times, and a commit skipped two of them. But a file's only writer gets the
delegation with its registration, so those calls send nothing. The commit's test passed without it, and it was reverted.

## A losing design: the daemon fills the page cache

The commit "Read the pages of predicted mappings into the kernel's cache" logs the used ranges, and a thread of the daemon opens the predicted files and reads
them ahead. The next commit removes it. The clients' READs fell from 19,314 to 3,111, but the daemon sent itself 9,972 READs and 8,453 opens, and its wake-ups rose from
36 to 65 thousand. Each client's OPEN then waited behind that work.

| | Without | With |
|---|---|---|
| Two readers on one node, µs for a slab: first pass | 947, 968, 932 | 855, 835, 864 |
| The same, second pass | 480, 544, 697 | 614, 404, 511 |
| 2 nodes of 16 processes: daemons' processor time, s | 7.1, 4.5, 4.0 | 6.3, 6.5, 5.3 |
| The same, seconds | 7.2, 3.1, 2.6 | 4.5, 4.3, 3.2 |

The load varied between 40 and 120, so an idle machine may judge otherwise.
