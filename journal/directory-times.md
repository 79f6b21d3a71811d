# The times of a directory

## Problem

A directory's mtime ignored its entries, so that a create touched no shared record. That was documented, but
it gives wrong answers: Python's importer caches a listing until the mtime changes, and then cannot import a
module that exists. `make` and git's untracked cache fail in the same way.

The requirement: a change shows at once on its node and within 1 s elsewhere, an mtime that is set afterwards
stays, and a create storm that calls `os.makedirs(exist_ok=True)` before each create slows by at most 10%.
That call is `stat` of the parent, `mkdir`, and `stat` of the directory, so every process reads the times that
every process changes.

## Options

Only the last was built. The others were compared by counting messages.

| Option | Verdict |
|---|---|
| Update the inode with each change | One shard serializes the storm, and each update recalls all nodes |
| Publish at intervals, and recall the delegations | Each recall waits 60 ms to 1.1 s for the kernel's cached entries, under the latch that permission checks need |
| Compute the mtime from the entry shards at each `stat` | A message to every node for each `stat` of a large directory |
| The entry shards publish, from a replicated record | Exact after any crash. But each node has 64 shards, so below 200 creates a second and node it doubles the mutations. `utimens` would have to visit every shard, or compare clocks |
| Nodes publish without registering | A node that crashes within the interval hides its files for good. Counting every eviction as a change of every directory avoids that, and changes times that nobody touched |
| **Nodes register, publish every 300 ms, and readers cache the times for 300 ms** | Built. Nothing is recalled, and path walks ignore the age of the times |

A create already registered its shard with the directory, so that request now also registers the node. Only a
removal, or a change after 150 ms without one, pays a further round trip.

## Details that a simpler version got wrong on paper

- **`max` of the times loses changes.** A node with a slow clock, or a late publication, would leave the mtime
  as a reader has already seen it. The primary adds a step unless the ctime is still what the sender knew.
- **The step is 1 us, not 1 ns.** Python compares `st_mtime` as a double, which resolves 238 ns.
- **The published time is the sender's.** With the primary's clock, the ctime would move again 300 ms after
  the change, on the very node that made it.
- **`utimens` does not drain.** A guard on the source directory of a rename deadlocks with a rename over that
  directory. Instead, a change that finds its delegation recalled registers again before it returns, and so
  counts as later than the `utimens`.

## What the tests found

I had expected that "within 1 s" would be harmless. Two existing tests disagreed.

- `tar -c` on another node, right after the files were made, exited with "file changed as we read it": the
  ctime arrived while it read the directory. `opendir` now makes the registered nodes publish first, as NFS
  revalidates at `opendir`. That costs one request for each `opendir`. With 256 nodes that create and list,
  the flushes would be 65,000 mutations on one shard for each round of listings (computed), so concurrent
  collections share a round, and a round waits 200 us for each registered node.
- A stage-out right after the last change archived the older mtime, in 2 of the seeded precopy runs. It
  collects in the same way.
- A node was paused during stage-in with a create in flight, and evicted. Its successor finished the directory
  and set the mtime. When the node returned, it got the create's reply, found its delegation gone, registered
  under its new lease, and so published a change 3 s after it had happened (seed 27 of the staging faults). The
  first guess, a late publication, was wrong: generations already voided those. A change now registers again
  only under its own lease, and is dropped if that lease and its generation have both ended.

S3 had used the mtime of a directory for a bucket's creation date, an upload's start and a marker's
`LastModified`. Directories now have a birth time for that. It first went into `Attributes`, which overflowed
the slots of the shared-memory protocol.

## Cost

Requests that reached primaries, counted by type in a temporary build: 8 local daemons, the preload library, a
machine with a load of about 40. The added requests grow with the duration, so a quiet machine has fewer.

| Run | All | Publications | Registrations alone | Reads of directories | Share |
|---|---:|---:|---:|---:|---:|
| Main job, 256 projections, with staging | 87,534 | 151 | 36 | 32 | 0.25% |
| `empty`: 512 processes create, stat and remove 32,000 files | 128,764 | 112 | 9 | 35 | 0.12% |
| `makedirs`: they create and remove as many | 97,124 | 217 | 1 | 282 | 0.51% |

The reads include the first one of each node, which was needed before too. In the simulator, with only about
400 creates a second and node, 4,794 creates cost 148 requests to the directories and no recall. A preloaded
`stat` of the changing directory is still answered from shared memory: 2.1 us at the median, 4.8 us at p99.

## Left as it is

- The eviction of a registered node changes the times even if its only attempt failed, for example with
  `EEXIST`. It stays registered for at most 450 ms after that attempt.
- A change that takes effect just after a concurrent `utimens` counts as earlier than it if the node is evicted
  before it has registered again.
- A mutation that was in flight when its node crashed can take effect just after that eviction has set the times.
