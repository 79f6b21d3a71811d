# Placing data on its writer's node, and reading from backups

## Problem

With hashing, a written byte crosses the network 2(N-1)/N times. On loopback each crossing costs about
1.4 ms of processor time for each MiB, and between machines it halves the line rate. Large writes were
1.6 times the better peer's, against a target of 2.3, and no thread setting moved them.

## Options

**Choose the file id so that the inode and chunk 0 hash to the writer** (reasoned, not built). The entry
is then in another shard than the inode, so every create becomes two replicated mutations with an intent
between them. Creates were already the slowest operation. It would also do nothing after the first 4 MiB.

**Walk every file's chunks over its creator's shards** (reasoned, not built). A shared checkpoint would
pass through one node's link, and one busy writer would fill its node.

**A local range in the inode** (built). The creator asks for it with the request that raises the chunk
limit, and only for bytes that it has not begun to write. Small files never ask, and a shared file stops
at its second writer. The costs: one more replicated request before a file's first large write, a close
that must publish the size, and an intent when the file is deleted.

Three rules came from counterexamples:

- A write beyond the range must wait while an extension is in flight, or it lands in the old shard.
- If the extension's outcome is unknown, the next request makes the placement final. Otherwise the delayed
  extension could move bytes that were written meanwhile.
- The range may begin after the first block, because TIFF and NumPy files start with a small header.
  A first version lacked a lower bound and gave a range to a 128-byte file; a message count caught it.

To limit imbalance without any message, a node compares its primary bytes with its backup bytes. The
latter come from up to 64 other nodes, so they stand for the mean.

## Measurements

8 nodes and 16 processes on an idle 32-core VM, variants in turn, three rounds. MiB/s, in calls of 1 MiB.

| Variant | Write | Read from the next node |
|---|---|---|
| Hashed | 2,719-3,285 | 7,976-9,104 |
| Local range | 3,645-4,204 | 5,337-7,103 |
| Local range, without reads of the local backup | 3,679-4,334 | 5,549-6,500 |

**Reads got slower**, which I had not expected: a node now read everything from one neighbour, through one
connection and one thread. A second experiment compared two remedies.

| Variant | Write | Read from the next node |
|---|---|---|
| Local range | 4,211-4,469 | 6,739-7,202 |
| With four connections to each peer | 4,136-4,372 | 8,078-8,292 |
| With large reads sent to the backups (chosen) | 4,128-4,295 | 8,031-8,849 |

More connections do not scale to 1,000 peers, while the backups are spread already. A backup that has moved
the data to its SSD refuses, and the read then does share one connection. That case is not solved.

The main job took 3.84 and 3.93 s with the range, and 4.12 and 4.55 s without. In the first round, on the
fresh VM, the times were 4.38 and 7.57 s. Writing the intermediates took 0.82-0.89 s, against 1.07 and 1.27 s.

Reading the local backup saves one fetch in N-1. With 8 nodes that was within the spread.

## Hot files

A primary calls a file hot when four other nodes hold it. Half of the later readers then send large reads to
the backup, and all do for the later chunks of a local range. Each node fetches a block at most twice, so the
load grows with nodes and not processes. Forwarding between the nodes' caches was not built: a flat field of
15 MB costs each of its eight holders about 1 GB at 256 nodes. [It was built later.](relay-reads.md)
