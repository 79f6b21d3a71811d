# Calls on the last node

## Problem

The close of a read-only descriptor published the node's pending size of the file. That is a mutation,
so `cat` failed with `EROFS` on the last node. Mutations that had been sent before the store became
read-only waited for the whole I/O timeout.

## Decision

A reader's flush, unlock and close succeed there. The data has two copies already, the survivor measures
sizes from the chunks, and the unlock completes in the background if the other node returns.

A mutation in flight fails when new ones begin to get `EROFS`. Its error is `EIO`, not `EROFS`: the other
node may be only paused, and then commits it.

The delay was first measured on the executor's clock. A simulator seed showed that the node's own pause
then used it up, and failed calls just before the other node answered. It now counts running time.

Most of the waiting calls were to the node itself, whose primary waited for the dead backup, so no
disconnection ended them. A short timeout with repeats was rejected, because a repeat supersedes an
attempt that is merely slow. The endpoint aborts the marked calls instead.

A writer's close still gives `EROFS` if its size is unpublished: a node that returns would not see it.

## A bug that longer faults found

Faults that outlast the grace period also let a sole survivor serve for longer. It counts its open files
as synced without storing that. In one of 3,000 seeds the other node returned, a file was overwritten,
and the stored count reached the very value that the survivor had reported, so a copy of the old
contents would have counted as current. Counts that are not stored now have their highest bit set.

The bit alone left the same bug between two sole survivals: a flush needs no message, so the stored count
was the same in both, and so was the reported one. A directed test showed it. The count now includes the
time at which the lease expired. The inode's version would not do, because an unflushed write to another
chunk does not change it.

## Shared locks

HDF5 and SQLite lock before they read, and a lock is a replicated record, so they got `EROFS`. Granting the lock
without a record is easy. Keeping it valid is not: the other member may be only paused, and may have an
exclusive request in flight whose record arrives later.

| Option | Why not |
|---|---|
| Grant only if the other daemon is known to have exited | A power loss is silent |
| Store the lock when the other member returns | Its waiting exclusive request races with that, and the reader would be fenced after a mere pause |
| Withhold the acknowledgement of a conflicting record | One reader would block a whole shard |
| The primary asks the survivor, as for delegated `flock` locks | The record can still arrive after the answer, and a mutation cannot be aborted |
| The requester asks before its request, and again afterwards if that was slow | Chosen |

A node answers only with a lease, and grants alone only after 5 s without one. So a request that ends within 2.5 s
needs no second question. The cost is one more round trip for an exclusive lock while the view has two
members, and once afterwards.

Such a lock is never stored, so a later eviction of its node revokes it at once and fences the holder.

## Why a silent death among the last two is permanent

Let A and B be the members, and C an evicted node that returns. Two histories look the same to A and C:
B is dead, or B is cut off. And two look the same to B: it is cut off, or A and C are dead. In the last one B must serve
reads and the stage-out, without any limit of time, so it also does when it is cut off. If A and C then accepted
writes, B's reads would be stale. So no protocol has all three of: reads on the last node, no stale reads, and recovery
from a silent death.

| Remedy | What it gives up |
|---|---|
| C stays a voter while it is evicted | If C is dead and B dies, A has no majority and cannot stage out. That is the usual way to reach one node |
| The last node reads only for a fixed time | The same, for any stage-out that takes longer |
| One of the two is preferred | The other serves nothing when the preferred one dies |
| Slurm's removal of B from the job as the proof | Slurm removes a node because it is silent, which proves no more |

Results are worth more than further writes on two nodes, so the store stays read-only. Any real proof of B's exit
[ends that](membership.md#replacing-one-of-the-last-two).
