# The allowances of the simulator's checker

An allowance is an outcome that the checker accepts although a local file system would not give it. This audit
compares each with the user documentation. Its verdicts are model-labelled. It is independent of all allowances
except those marked *new*, which still need a review by someone else.

The earlier reviews, in [simulator.md](simulator.md) and [changed-tests-review.md](changed-tests-review.md),
covered only allowances that had changed. Most of the second table had never been reviewed.

## Narrowed

| Allowance | Accepted before | Requires now | Bugs that this exposed |
|---|---|---|---|
| `EAGAIN` from a silent node's lock | For ever | A running grace period on some node, or a rejoin | |
| A fence | Any eviction with a conflict, link, rename or unlink | A conflict after the grace period, or a removal. For other locks than shared `flock`, the removal also needs the grace period and short space or an incomplete import | An orphan was freed under a node that had opened it after the unlink. A node took its own unlock for a revocation |
| `EIO` on the last node | Any mutation | A start before the store was read-only, or a writer's close or unlock | A lock request gave `EIO` for `EROFS`. Reading that code showed that a deferred unlock could release the owner's next lock |
| Restarts before the check for leaks | Of all crashed nodes | Of silent ones | |
| `ENOSPC`, and orphans freed for space | The whole run, after any write error or retirement | A small store, or a node with copies that lacks its disk at that time | `fallocate` gave `ENOSPC` in an empty store: without storage members, and on a node whose disk had just failed |
| `EROFS`; unchecked holes, versions and syncs | Any view with two members | That the node was the sole survivor during the operation | |
| `EIO` after excess crashes | Always | That the store did not recover | |
| A timeout | Also in seeds without faults | A fault, or an import from a slow source | |

The review proposed to exempt only `close` on the last node. A writer's unlock needs the same: it takes effect
when the peer returns, so `EROFS` would be wrong.

## Unchanged or new

| Check | Allowance | Verdict |
|---|---|---|
| All | A mutation that gave `EIO`, or whose node crashed, takes effect at any time or never | Documented. Wider than the store, which cancels most of them |
| Errors | A timeout that expires up to 60 s after the faults | Wider: it asks for no particular fault. The bound of 10 s on stalls is checked only by directed and cluster tests |
| Errors | `EIO` for a block that a disk failed to return, with no other copy in reach | Documented. *New:* an extent below 15 bytes must occur in the damaged sectors. See [Short extents](#short-extents) |
| Errors | *New:* that includes the blocks of a write that gave `ENOSPC` | Documented: another shard may have stored a part |
| Errors | `EIO` for a handle after an eviction, once the file has no name | Wider: it is rejected only for a file that was created with `O_EXCL`, and never renamed or linked |
| Errors | *New:* also for an imported file, if the grace period ended before the import | Documented. Wider: the import counts as ended only once all shards have two complete copies |
| Errors | *New:* also for a file opened during or after its unlink, if its primary was replaced or evicted since | Documented. Wider: a migration counts too |
| Errors | The same for a handle that a sole survivor opened | Sound, since it gets no hold. It was undocumented, and now is in failures.md |
| Errors | `EIO` for an append across an eviction and a truncate, a write, or another node's append after the grace period | Documented. Wider: the append need not cross a chunk boundary |
| Namespace | Any of several applicable errors; `ENOENT` or `ESTALE` below a removed directory | As POSIX |
| Namespace | A listing is no snapshot; a lookup reads the link count separately | As POSIX |
| Namespace | A sole survivor's lookup during an unacknowledged mutation is ignored | Documented. Wider: the result is not limited to the two possible ones |
| Namespace | *New:* a failed rename is reverted if the shard of its new name is lost | Documented under "What is not survived". It failed 1 of 30,000 seeds before |
| Symlinks | The target of any indeterminate `symlink` | Sound: its id is unknown, and targets are unique |
| Contents | A failed write shows chunk by chunk, and one in progress block by block | Documented |
| Contents | A failed append lies anywhere, but once, unless a truncate overlapped it | Documented |
| Contents | An `O_TRUNC` that did not return the file may have emptied it | Sound: not if the file is seen later |
| Sizes | A node with only writable handles misses unflushed writes; `ignores_size` gives a lower bound | Documented |
| Syncs | A lost writer, or unclosed writes, after an eviction before the sync or a possible truncate | Sound. The checks find only false alarms; directed tests cover a missing mark |
| Directory times | Another node's change must show within 1 s only without faults, and otherwise at the end. An eviction counts as a change | Documented. A sole survivor is not checked |
| Locks | A request that gave `EIO` may hold its lock until its node is dead or its grace period ends, even after `close` | Wider, for `EAGAIN` only. The final state must have no lock |
| Locks | A lock whose node rejoined may refuse others, even if it was revoked | Wider, for `EAGAIN` only |
| Locks | A paused node's lock may have been granted and lost before its reply | Sound |
| Locks | A sole survivor's release completes later; its shared lock ends at its eviction | Documented |
| Final state | A shard stays syncing if space is short and it exceeds half the free space of every other node | Documented, apart from the factor of two for grants |
| Final state | An unfinished import while space is short; a sole survivor's listing of an unimported directory | Documented |
| Final state | The comparison of copies ends at a corrupt block | Wider: it hides later differences in those seeds. The history is still checked |
| Final state | 2 KiB of metadata for each copy and node | Sound: counters and retry slots |
| Faults | A crash is an excess one during re-protection, or if the node is one of the last two members | Documented |

None of the wider ones accepts wrong bytes from a node that has a lease.

## Short extents

Seed 26730 was a false alarm. The only copy of a block was on a disk that failed reads, and the damaged page held
the 3-byte tail of a 32,769-byte write. The checker identified damage by 8-byte words and exempted data below 15
bytes, but measured that length over the write's whole overlap with the read, not for each block.

| Option | Verdict |
|---|---|
| Apply the exemption to each block | Rejected: any damage, at any time, would excuse a read of such a tail |
| Split the write by block, and search the damaged sectors for a short extent | Chosen |

`History` keeps the bytes of each damaged sector with its last tick. A short extent must occur in one of them, or
across the end of one and the start of another. The limit on the tick is the same as for words. Before, any damage
at any time excused a short write.

Two cases stay inexact:

- A random 4 KiB sector almost always contains a given byte, and contains 2 given bytes with a probability of 6%
  and 3 with 0.02% (calculated). So unrelated damage within the tick limit can excuse a read of a write of 1 or 2
  bytes. Such a head or tail of a longer write is not searched for, as before, so real damage to it gives a false
  alarm. Seeds 1 to 100,000 have none.
- A short extent that spans two packed pages, of which only one is damaged, gives a false alarm.

## `pause_node` and `read_tree`

`pause_node` now accepts state D only in a kernel function that waits for FUSE or for one of its locks.
`read_tree` reads a directory's times before it opens it. One caller reads through another mount than the
writer's, and opens the directories first.
