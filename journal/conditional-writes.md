# Writes without an inspection

A WRITE request has neither the flags of `pwritev2` nor the end of its call. The daemon read both from `/proc` for every
write. That cost 60 µs each, and lost records wherever `/proc` hides the call.

## The conditional write

A chunk's primary can require a hole, or bytes with a checksum. The hole needs no read and no wait: the primary searches the
extent index, and waits only for uncommitted writes that overlap the range. The checksum shares the exclusion of masked writes.

A write below the size that the kernel is known to have is no append. Any other requires a hole. After a refusal the daemon
measures the kernel's size, and inspects the call only if it can have begun there.

| Assumption | Why it was wrong | Change |
|---|---|---|
| Only writes beside another writer need the condition | The first writer is not told of the second | Every possible write at the end has it |
| The measured size is that at the call's start | The daemon raises it without the inode lock | `KernelSizes` counts such changes, and the call is inspected after one |
| A load of the size that `open` has seen changes nothing | The kernel may have the older one of its lookup. A test of three appending nodes lost 1 of 300 records | Only a measured or loaded size counts as unchanged |
| A hole is safe | A real append may have reserved it | An append's first piece requires a hole too, and takes a new range after a refusal |
| A hole is the end | After another node's truncate, the kernel's size is in one | A size below the kernel's causes an inspection |
| Write-behind can use it | The caller has returned before the refusal | That mode still inspects each write at the end |

A write still finds its thread's process in `/proc`, once in 2 s, for the detection of killed writers.

## Split appends

The caller holds the kernel's inode lock until its call ends. A request that may have a successor marks its reservation. Another
node's reservation then recalls the turn, and the holder answers once it has had that lock, while its own requests bypass the
queue. One node alone pays nothing. Direct requests below 256 bytes cannot have a successor, and those of 1 MiB need no turn.

- Taking the lock after every append was rejected without a trial, since every log line would pay for it.
- A recall that waits indefinitely deadlocks with a truncate, which drains the waiting append while the holder's next call has
  the inode lock and waits for the truncate. So the holder answers within 10 ms, and the waiter retries if the file is latched.
- Polling the kernel's size needs no lock, but the daemon's own changes of the size would look like the end of a call.

## Appends across chunks

| Option | Result |
|---|---|
| The first chunk's primary stores the rest as an intent | Not built. Truncates, deletes and the rebuild of the size all run at the inode's primary, and would each have to wait for another shard's intents |
| The rest is a record of the inode's shard | Not built. Records cannot move to the disk, and a dead node can leave 1 MiB for each file |
| The rest is data of the inode's shard, under an id without an inode | Chosen. The primary writes it under the file's latch, when it removes the evicted writer or before the next append |

The data's end alone does not show that the first piece is stored, since another node's `pwrite` can end at the same boundary.
The copy therefore has that piece's checksum.
