# Many waiters for one lock

## Problem

Each waiter repeated its own request every 100 ms, and each release woke all of them at the primary,
where they then queued for the file's latch, whose release woke them all again. 7,000 waiters did not
finish.

## Options

| Option | Result |
|---|---|
| A queue at the primary that grants by a callback | Not built. It needs recovery after a failover, and a cancellation that cannot cross a grant |
| Queues behind the blocking lock, as in Linux | Not built. Each change of the holder moves the whole queue |
| Queues of equal requests on each node and at the primary; only the first of each tests for conflicts | Chosen. The queues are hints, so a failover loses nothing |

In the simulator, 16,384 waiters on 4 nodes need at most 2.1 requests each, the unlock included. Without
the queues, 400 waiters already need more than 3 each. Through FUSE on a busy machine, 400 waiters took
1.2 s and 16,384 took 45 s, while creating another file took 9 to 12 ms.
Waiters for different ranges still poll separately.

A queue can deadlock where polling did not: an owner that converts its shared lock must not wait behind
a request that this lock blocks, nor a second thread of the new holder. Both pass the queue.

A stop callback would be the natural way to interrupt a queued waiter, but it runs on a FUSE thread
while the executor may be destroying it. One task polls the tokens every 100 ms instead.

The limit of 4,096 ranges stays, and is now documented: an owner's ranges are one record, which each of
its requests rewrites.
