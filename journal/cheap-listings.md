# Listing a small directory that is spread over all shards

## Problem

A tree walk took six times as long as on MooseFS. A directory with more entry shards than the store has nodes, and at least 16, counts as
spread. So the listing of 100 files on 8 nodes visited 512 shards. Each visit was a whole request inside a `RequestBatch`: a header, two
strings, and six coroutine frames. That came to about 3 us a shard. The two ranges of 256 shards were also fetched one after the other;
1,000 nodes have 250 of them.

## Options

| Option | Outcome |
|---|---|
| List more shards in the directory's inode before it counts as spread | Not built. Each further shard costs a create one more replicated round trip |
| A compact `RequestBatch` with one body | Not built. It keeps the coroutines, which are most of the cost |
| **`ListShards`:** one request for each node, served without suspending | Chosen. A shard that has uncommitted mutations, a prepared entry, no lease or another epoch is named in the reply, and gets the general request |
| Ranges of 64 nodes instead of 4 | Not built. The pages in flight would not fit a daemon of 64 MiB, and a size that depends on the memory would give nodes different orders |
| **Fetch up to 16 ranges ahead** while pages are small | Chosen. The order stays the same, and such a page was still requested after the listing began |

## Figures

One process lists 20 directories of 100 files on 8 local daemons, 100 times. Three alternating runs on a busy machine, with both changes;
they were not timed separately.

| | us a listing |
|---|---|
| Before | 891, 821, 812 |
| After | 326, 322, 339 |

By the code, a small spread directory on 1,000 nodes now takes about 16 round trips in sequence. That was not measured.

## Attributes for the lookups that follow

| Option | Outcome |
|---|---|
| Every listing brings delegations | Not built. A `glob` on 256 nodes would make each later change of each file recall 256 nodes |
| A flag in `ListShards`, set after recent lookups | [Added later](#grants-in-the-listing). It cannot serve a page that is already cached |
| **Batched lookups of the next listed names,** after two misses in the listing's order | Chosen. The window grows from 32 to 512. Each window also earns a credit of 16 times its size, with which later listings fetch at once |

A walk of 100 entries misses 3 times in its first directory, and not at all in the next (`attribute_readahead_test.cc`). The credit is finite
because the daemon cannot see hits in the mirror. In the first version directories counted as misses too, and
`find -type f` then fetched 60 files that it never looked up; an existing limit on its requests caught that.

## Grants in the listing

A profile of the walk had 27 us of the daemons' own code for each file: about 10 in the coroutines and allocations of its batched `LookUp`, and
6 in the seeks of the listing. A reader of small files waited for three of them, a listing and then the lookups, in each directory.

| Option | Outcome |
|---|---|
| **`ListShards` delegates its entries** while the credit lasts, if the node has few of them and none needs a wait | Chosen. It saves the second round trip, and the request of each file |
| **The prefetcher's listing also brings the files of up to 64 KiB,** at the first file of a directory, if the process has read most of its previous one | Chosen. A process that stops doing so wastes one directory |
| **The inode says whether the directory is spread** | Chosen. Its holder skips `GetDirectory`, one round trip |
| A compact batch of lookups without coroutines | Not built. It keeps the second round trip, and on 256 nodes a batch of predictions has one element |
| `readdir` in the preload library | Not built. One process took about 1.1 ms for a directory of 100 files, and a READDIR without a round trip 0.1 ms. It would have to replace `DIR` |
| Delegating a listing, so that subdirectories can be fetched ahead | Not built. It is the only way below one round trip for each directory, but each first create would need a recall, and imports and renames would need one too |

16 processes on 8 local daemons, 16,384 files in 320 directories, two alternating runs on a busy machine. The changes were not measured separately.
The times include the daemons' polling.

| For each file | Before | After |
|---|---|---|
| Walk with `lstat`: requests, with 10 visits of shards | 11.06 | 10.14 |
| Daemons' processor time, us | 85, 46 | 28, 44 |
| Reading all files: share that was predicted | 0.85, 0.85 | 0.95, 0.90 |
| Daemons' processor time, us | 199, 163 | 113, 127 |

What remains of a walk of 2,048 files by one process, 48 ms: 22 in 20 listings, 14 in `lstat` calls from the mirror, and 5 in the first 32 paths.
MooseFS needs about ten times as long as tmpfs for this walk, so ten times MooseFS is out of reach with a round trip for each directory.
