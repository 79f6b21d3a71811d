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
