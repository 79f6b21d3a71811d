# One checkpoint for 16,384 processes

## Problem

Creates in one directory spread over all nodes, but every open, `fsync` and close of a shared file goes to
its inode's primary, and every `O_TRUNC` drains all writers and trims all chunks. The `checkpoint` suite
shows this. Its ranks keep their descriptors across a barrier, since a late `O_TRUNC` would rightly erase
the records of the others.

## Sharing a node's requests

With 32 local daemons, 64 processes each and 8 records, on a busy machine:

| Code | Busiest node over the mean | All `O_TRUNC` opens |
|---|---|---|
| A request for each call | 3.5 | 0.35 s |
| Concurrent lookups, opens, flushes and truncates of a node share requests | 1.5 | 1.10 s |

The opens became slower, which was not expected. The likely cause: an open takes several requests in turn,
each now waits for the one in flight, and each waits behind a whole truncate. So the truncates arrive
spread out, and fewer share a round at the primary.

## Truncating an empty file

All truncates but the first have nothing to erase, but the primary could not know: an open registers its
node, and a registered node writes without telling it. A truncate now marks the inode as unwritten and
reports a chunk limit of 0. Nodes already ask before they write beyond that limit, which clears the mark.
A truncate that finds the mark changes only the times.

On 16 VMs, 1,024 opens took 0.87 s before and 0.22 s after (one run each, with other commits between them).
16,384 opens on 256 VMs take 1.8 to 2.0 s. Each node pays one more request before its first write, so files
of one chunk and at most one writer do not get the mark. Registering only at the first write was rejected
without a trial: stage-out must see that a file is open for writing.

## Sharing was not enough

At 256 nodes the busiest node served 2.6 times the mean with 32 records a process, and 3.1 times with 16.
The 1.5 of 32 nodes had suggested success, but the excess grows with the processes of the whole job, and the
mean only with those of a node. Requests are shared only while they overlap, and processes finish at
different times. Through FUSE the ratio was 21 with 8 records: the kernel serializes a node's `fsync` calls
and its lookups for `O_CREAT`, so none overlap. We first believed that only a weaker promise could help.

| Option | Verdict |
|---|---|
| Delay each request, so that more processes share it | Reasoned about only. Serialized calls would each pay the delay |
| Delegate the attributes of a file with writers, and recall them at each flush | Reasoned about only. Opens and closes that interleave would recall every node each time |
| Skip a flush that does not raise the known size | Reasoned about only. It hides the new `mtime` and version from other nodes' page caches |
| **Opens that need no size, and flushes that the primary collects** | Built. No promise changes |

- An open for writing needs the mode, not the size. A *shared hold* promises a recall before the mode changes,
  and before the first write after a truncate, so a further `O_TRUNC` is local too. FUSE cannot tell what a
  lookup is for, so its lookups may return an old size, and the open corrects the kernel where that matters.
- A flush needs to be visible only to someone who asks. The inode lists the nodes that may defer, so a new
  primary knows them, and an evicted one is covered by the rebuild from the chunks. Each permission comes with a
  published flush and costs at most one call to end it, so a job that polls the size pays a constant factor.
  The price: such a `stat` waits for a failed writer's eviction.

The first version ended a deferral with an ordinary recall. That voided the grant of the very lookup that had
caused it, so serial opens cost 4 requests each forever. The storm did not show it, since its opens precede its
flushes; a test with one process after another did. `EndDeferral` now leaves names and holds alone.

| Busiest node over the mean, checkpoints only | Before | After |
|---|---|---|
| 32 local daemons, 8 records, preload | 1.28 | 1.09 |
| The same through FUSE | 3.48 | 1.39 |
| 256 local daemons, 8 processes each, 16 records, FUSE | 19.7 | 8.0 |
| 256 VMs, 32 records, preload (other commits lie between) | 2.6 | 1.24 |
| 256 VMs, FUSE | 21 with 8 records | 1.51 with 32 |

The ratio depends on the data that each node writes. The comparable figure is the excess for each node of the
store: through FUSE it fell from about 210 requests to 19. They are lookups, creates, registrations, a raise of
the chunk limit at each doubling, and two publications for each checkpoint. Raising the limit in larger steps
would save about three, but slow each read through `O_RDWR`. The two halves were not measured separately.

The simulator got a workload in which all clients write one file. Of its first 1,000 seeds, 3 to 16 failed for
each of four planted bugs in the first version.

One write of the FUSE run on 256 VMs took 19 s, in a phase whose 99th percentile was 2.2 s. With 256 local
daemons the longest took 0.6 s, and 1.0 s before the change. A comparison with the old code on 256 VMs was
planned, but the machines were not available. On 64 VMs, through FUSE, the two versions ran alternately:

| Seconds, three runs each | Before | After |
|---|---|---|
| Writing after `O_CREAT` | 8.7, 8.0, 7.5 | **12.8, 10.9, 10.2** |
| Writing after `O_TRUNC` and a barrier | 9.0, 7.7, 8.6 | 9.2, 8.7, 8.4 |
| The longest write of either | 1.9, 2.2, 2.2 | 1.8, 1.4, 1.5 |

So the stall did not recur, but **the first checkpoint became about a third slower through FUSE**. The likely
cause, which was not verified: the kernel serializes writes that extend its size of the file. The slow lookups
had let a few processes finish first, and told the kernel their size. Now all processes start at once, as
they always did after a barrier. Giving the kernel a larger size while a node only writes might speed up both
phases, and was not tried. With the preload library on 256 VMs the rates did not change: 15.4 and 19.4 MiB/s a
node, against 15.6 and 19.7.

The request counts of these six runs are void: a monitoring script listed each mount's root once a second.

## Scaling

From 16 to 256 VMs, creates for each node fell to 54% and writes to 68%. Raw TCP fell further, to 45% and
61%, so the loss cannot be assigned to the store; these machines cannot show that it would scale on a better
network. The benchmark's coordinator has a connection for each process, and its barrier takes 0.5 to 3.9 s.
The first run at 256 nodes had phases of 2 to 6 s, and was repeated with longer ones.
