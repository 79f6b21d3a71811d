# A first open and read in one round trip

## Problem

A node's first open and read of a file took four sequential round trips: the lookup, `AddUser`, its replication, and the
fetch. A second later `RemoveUser` and its replication followed. The main job opens each file once for each slab, so nothing
amortized that. `AddUser` exists because [a paused node must keep an unlinked file](bugs/mount-pause-loses-unlinked-file.md),
and nobody can ask a paused node.

## Recording the readers

The last option was built. The others were only reasoned about.

| Option | Assessment |
|---|---|
| One replicated record for each node and shard, or directory | A silently dead node keeps every file that existed at its death, since each node reads from every shard |
| The table of holders as it is | It has each file that the node has cached, and [found leaks](bugs/mount-pause-loses-unlinked-file.md). It dies with its primary, which may be the paused node itself |
| `AddUser` within the lookup | Two round trips, and still two replications for each file |
| A log of open files in a shard of the reader, with group commit | Exact after any failure. But the id is known only after the lookup, so a miss takes two round trips, and one failed backup stalls all of the node's opens |
| Grants that expire on the primary's clock | No release message, but correctness would rest on a timeout |
| **A flag in the table of holders, replicated only when it matters** | One round trip. One release message for each primary and half second |

The flag is needed only after a silent eviction, so the primary replicates it then. The weak case is a primary that fails before
that. Its successor must assume that the evicted node has every older file of the shard open. That loses nothing, but keeps space.
To keep one fault from causing it, a node gets no grant from its own failure domain, and uses `AddUser` there. With the default
eight domains that is an eighth of the files, and a prefetch registers those ahead. Two failures at once left such a gap with a
dead node in 2 of 2,000 simulator seeds.

A file with a writer gets no grant. The users also select the mounts that a close must update, and each node that had merely
looked the file up would be called.

## Batching

| Option | Assessment |
|---|---|
| One message type with names and ranges for many files | Renamed files, later chunks and failovers each need a second mechanism |
| **Any small read may join a batch for its node** | A file is one task that uses the ordinary requests, and each further round is batched too |

A batch holds the memory of all its replies from the start, since requests that each waited for their own could deadlock. After
10 ms, or 250 ms for data, the server answers without the stalled requests, and the client repeats those alone. A lookup brings
only data that is in RAM, so no disk delays a batch of names.

The kernel's lookup does not show whether an open follows. So it brings data only within 16 lookups of a read at offset 0, and as
much as that file had, up to 64 KiB. A tree walk transfers none.

## Results

Requests between nodes for a small file. `ReaderGrantsTest` and `FileFetchTest` pin the second column; the first is counted from the code.

| | Before | After |
|---|---|---|
| First open and read | 4 | 1 |
| Afterwards | 2 | 1 for each primary and half second |
| An open after 2 s | 2, and 2 afterwards | 1 |
| A header and a slab of 8 files on two nodes | 40 | 2 |

`cat` of 200 small files that another of 8 nodes wrote, in no order and without the library, costs the primaries 226 requests
instead of 578. The rest above 200 are the node's own shards.

`mayfly-bench operations --suites small --small-files 300 --processes 8` without the library read 12,500 to 17,000 files a second,
against 3,900 to 6,600 at `4576d21` (three alternating runs on a machine with a load of 70). That includes the prefetcher and all other
changes since; the gain of this change by itself was not timed.

A `stat` after a read brings the grant and the data too, since tifffile calls `lstat` before each `open`. Without that, such a
first read took three round trips.

## Sizes

With the default `--memory` of a 384 GB node, the cache holds about a million files and the holder tables three million rows. But
`--memory 2G` held about 10,000 files, so each pass over a larger input looked every file up again. Between 512 MiB and 12 GiB the
tables now get up to 48 MiB, which takes at most 1.3% of the memory from the store. These sizes are computed, not measured.

## Tests

The general simulator rarely unlinks a file that an evicted reader has open: in 2,500 seeds it found one of five planted bugs of
the grants. `OpenFilesSurviveAPauseAndACrashAtRandomTimes` draws only such schedules, and finds all five. It passed 1,500 seeds, and runs 40.
