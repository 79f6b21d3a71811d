# Following a growing file, `fallocate`, and damaged files

## Problem

Three wrong answers needed no fault:

- A write to chunk 0 published the size, and other writes only at a flush. An HDF5 SWMR reader saw the
  new shape, which lies in chunk 0, and got zeros for 33 of 40 frames. `tail -f` stalled at 4 MiB.
- An append gets its offset first and stores its bytes second. A later append could finish first, and a
  follower read NULs. So could the parts of one large `write`, which the preload library overlaps.
- `fallocate` was refused, so glibc wrote a zero into each block past the size that it knew.

A file whose writeback had failed was marked, but only stage-out looked at the mark.

## The size

| Option | Cost | Verdict |
|---|---|---|
| Publish with every write | A replicated inode mutation for each write, on one primary | Not built |
| Publish with every write once somebody reads | The same while a reader exists, and state that must survive failover and expire | Not built |
| Measure the chunks, as `O_RDWR` reads did | Up to a request to every shard. It cannot see an overwrite, so cached pages stay valid | Removed |
| The primary polls the writers for their unpublished progress | One call for each writer, shared by concurrent readers; nothing without a reader | Chosen |

The poll does not drain the writers and takes no latch. Its price is that a paused writer delays
readers until it is evicted.

A `stat` polls too, except on a node that has only writable handles of the file. Python calls `fstat`
at each `open`, so each rank of a shared checkpoint would otherwise have all writers polled.

Wrong guess: the first version changed the inode's version if the polled write's time was later than
the ctime. All tests passed, because all daemons shared a clock. With a lagging clock an overwrite
leaves the reader's page cache valid. Writes now carry a serial number, and the checker has a rule for
versions.

## Ranges in flight

Holding the size back until earlier appends have ended would need a completion message for each append,
and a process could not see its own append in `stat`. It would also miss the parts of a large write.

Instead the reader acts. Stored data is exact to the byte, so a reader knows when it has found a hole.
If the file has writers, it has the primary wait for the writes that they have begun, and reads again.
The node remembers the size at that moment, so a preallocated file costs one wait and not one for each
read. Writers pay nothing.

## `fallocate`

Mode 0 is one mutation that raises the size. It goes through the registration of a write: a reader
caches the placement of every byte within the size, so the creator must not put a local range there later.
A preallocated file is therefore spread over all nodes, like one that `ftruncate` has extended.

A hole is a write without blocks. The size is published first: otherwise the rebuild after the writer's
crash takes a hole at the end for the end of the file.

Reserving space was not built. It needs a reservation on both holders of every chunk that survives
migration and failover. The call only compares the growth with what `statfs` reports.

## Damaged files

Marking drains the holders, so that open descriptors ask for the inode again. The request that marks a
file fails for the same reasons as the writeback, and was sent only once. It is now repeated until it
succeeds; the node refuses reads and stays a writer meanwhile.

A counter in each daemon would have been enough to fail a job, but it would die with its node and
outlive the file. An index record beside the inode does neither.

The first version made `stat` fail on a node that had the file mapped, because the refresh of its pages
read the file. Those pages are now dropped.

## Closed or not

Checkpoints and stage-out need to know whether a file's writes are synced, and whether its writer died.
A small file's close waits for no message, so the inode cannot tell a node that died just after a close
from one that died before it. Making that close wait would add a round trip to the two of a small file.

Instead a writer counts as lost only if it has *announced* unsynced writes, after which its close does
wait. A request that precedes a write beyond chunk 0 carries the announcement. Other writes are
announced by a message of their own once they have been unsynced for 200 ms. What remains unknown is a
writer that dies within those 200 ms, or while it defers its flushes.

## Requests

Requests served by the primaries of 4 local daemons, for 100 files or descriptors from one process. The
later column also contains the directory times of the same period.

| Pattern | FUSE before | FUSE after | Preloaded before | Preloaded after |
|---|---:|---:|---:|---:|
| Create and close | 320 | 325 | 219 | 221 |
| Create, write 4 KiB, close | 420 | 423 | 319 | 321 |
| Create, write 8 MiB, close, unlink | 2,657 | 2,662 | 7,054 | 7,053 |
| Shared file on 4 nodes: open `O_WRONLY`, `fstat`, write 1 MiB, `fsync`, close | 330 | 334 | 931 | 938 |
| The same with `O_RDWR` | 305 | 310 | 931 | 938 |

Each figure is from one run. Times were not measured.
