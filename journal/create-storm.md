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

## What remains

At 256 nodes the busiest node serves 2.6 times the mean with 32 records a process, and 3.1 times with 16.
The 1.5 of 32 nodes had suggested success, but the excess grows with the processes of the whole job, and the
mean only with those of a node. Requests are shared only while they overlap, and processes finish at
different times. Through FUSE the ratio is 21 with 8 records, probably because the kernel serializes a
node's calls, so that none overlap.

A node has at most one request of each kind in flight, so the primary's queue is bounded, and more calls
share a request as it slows down. Removing the rest needs a lease on a file with writers, and `fsync`
without a new `mtime`. That relaxes a promise, and was not built.

## Scaling

From 16 to 256 VMs, creates for each node fell to 54% and writes to 68%. Raw TCP fell further, to 45% and
61%, so the loss cannot be assigned to the store; these machines cannot show that it would scale on a better
network. The benchmark's coordinator has a connection for each process, and its barrier takes 0.5 to 3.9 s.
The first run at 256 nodes had phases of 2 to 6 s, and was repeated with longer ones.
