# When a node's kernel is current

## Problem

A mapping uses the kernel's pages and size without a request. Two bugs let a call reveal another node's change before they had it:
[a preloaded `stat`](bugs/client-preloaded-stat-skips-mapping-update.md) during a close, and
[any call after a pause](bugs/mount-rejoined-node-maps-stale-bytes.md). Each path had its own guess of when an update was unnecessary.

## Decision

`PageCache` alone answers, for one file (`is_kernel_current`) and for the node (`is_catching_up`). FUSE replies, requests through
shared memory, the read mount and the mirror all ask it.

| Option | Outcome |
|---|---|
| The writer updates the mounts before it ends its registration | Rejected unbuilt: a further round trip in each close, and an evicted writer's registration ends without any update |
| Drop all pages on resumption | Rejected unbuilt: it loses transfers into pinned pages at each suspension of the job, and leaves the old size |
| Hold back each attempt in `fs`, as for unconfirmed locks | Rejected unbuilt: the update needs the page locks of READ requests that would be held back |
| Hold back replies under a new lease id until the open files are revalidated | Built; 12 of 12 rounds of the reproducer still failed. The wrong guess was that an evicted node learns nothing: primaries answer reads of any sender |
| The same, and without a lease one round for each reply, shared among concurrent calls | Chosen: 0 of 12 |
| Without a lease, hold back replies until the rejoin | Rejected unbuilt: a node that is kept out could no longer read |

The reply waits, not the request, since a request can have been in flight during the pause.

Page reads, writes, truncates, syncs and closes do not wait: they hold page locks or delay writebacks that the round needs. Other calls
[hold the inode lock](bugs/mount-fallocate-blocks-catch-up.md), so the round tries one load of the size, and then raises it by a notification. A round that
finishes no file for 5 s drops the pages of the remaining ones, so that one unavailable shard does not stop the node. Their sizes can
then be old, which raises `SIGBUS` as for any unavailable page.

A `has_lease` call is added to each of those replies. The two members of a store of two are exempt, because neither is evicted.
