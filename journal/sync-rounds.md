# Updating other nodes' pages at every sync

## Problem

Only a `close` had other nodes revalidate their kernel's pages, so `flush()` of a memory map, a barrier and a read of an older
mapping [gave old bytes](bugs/mount-sendfile-and-mappings-are-stale.md). The round was also dear. It called every node that had
the file open, and each of them asked the primary for the inode, which polled every writer.

## Decision

`fsync`, `msync`, an `O_SYNC` write, an unlock and a `close` send one request with the ranges that the node has changed since its
last one (at most 64; the nearest are merged) and its size of the file. The primary calls a mount with the ranges of the other
senders and the size. The mount needs no request for that, except to compare mapped pages in those ranges, or after a truncate.

The reply names the extent in which the kernel may have pages, and promises to tell the primary before it gets a page elsewhere.
The primary omits that mount until a range overlaps the extent, the size grows, or the mount announces a page. Its table is not
replicated and may be dropped at any time, because a mount without a row is called.

| Option | Outcome |
|---|---|
| The round of `close` at every `fsync` | Tried earlier: three nodes that filled 240 MB with an `msync` for each row took over 200 s instead of 36 |
| A node registers before its first page READ | Rejected without a trial. In the cached mode every `read` of a new file is such a READ, so each small input would cost one more round trip, and the list would have to be replicated |
| A mount reports only whether it has pages | Rejected without a trial. A cached `write` leaves pages, so every writer of a shared checkpoint would be called at every sync |
| No call at all to a mount without pages | A wrong guess. `mmap` sends no request, and a page fault beyond the kernel's size raises `SIGBUS` without one. A node that has opened an empty file, waits for another to fill it and then maps it would crash. So a new size still costs one call to each node that has the file open |
| Extents, learned in the first round | Chosen |

## Numbers

Requests that primaries served, with one writer on each node and `O_RDWR`. Node after node writes one byte beyond the end and calls
`fsync`; then each writes another and closes. The calls to mounts are not in these counts.

| Step of all nodes, four runs | 8 nodes, before | After | 24 nodes, before | After |
|---|---:|---:|---:|---:|
| Write and `fsync` | 152 | 32 | 1,224 to 1,248 | 116 to 120 |
| Write and `close` | 102 | 39 | 694 to 718 | 119 to 123 |
| With `O_WRONLY`: write and `fsync` | 32 | 32 | 96 to 98 | 96 to 120 |
| With `O_WRONLY`: write and `close` | 103 | 39 | 717 to 719 | 119 to 140 |

Both versions vary by one request for each of the 24 nodes between runs; its cause was not traced.

## What it costs

- An unlock after writes that no `fsync` has followed, and a truncate to 0, cost one request unless the primary has just
  said that no other node has the file open.
- A node that another's sync has called pays one request for its next page outside its extent.
- A file that grows at every sync still costs one call for each node and sync. A file that is sized first does not.
- A sync waits for the eviction of a silent node whose extent it overlaps, and for 500 ms more.
