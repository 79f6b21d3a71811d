# Replication

## Problem

Two copies before every reply, at the speed of the network, with exactly-once `O_EXCL`, rename and
append across a failover, and no loss from one crash plus any number of pauses. The options below
were compared on paper, by looking for counterexamples; the simulator then checked the chosen one.

## Who sends the second copy

| Option | Why not |
|---|---|
| The client writes both copies | One hop less, but two clients can order their writes differently on the two copies, and the writer's link carries each byte twice |
| Consensus for each shard | Needs three copies |
| Primary-backup under an agreed view | Chosen |

## When the primary applies a mutation

Applying first and undoing on deposition is simplest for metadata, because the next request must see
the previous one's records without waiting a round trip. For file data it fails twice: a read would
see bytes that only one node holds, and overwritten blocks would have to be kept for the undo. So
records are applied at submission, with an undo list and a barrier before replies, and data at commit.

The barrier covers the whole shard, not single keys. With 64 shards a node, most have nothing pending.

## Retry results

The first design was a table of results for each client, expired by the client's lowest outstanding
request id. One request that waits 60 s for an unavailable shard holds that watermark back: at
50,000 requests a second and 100 bytes each, 300 MB for one client. A watermark for each shard fixes
that but needs range deletes in every mutation.

Slots, as in NFSv4.1 sessions, need no expiry: one record for each node and concurrent request.
They left one hole. A request that failed (`EEXIST`) stores nothing, so its delayed duplicate could
succeed later. Replicating failures would make a failed `mkdir -p` cost a mutation. Instead the
primary remembers, in memory only, the latest attempt of each slot, and rejects attempts from before
its own term. At 1,000 nodes slots do need an expiry: see [state-for-each-peer.md](state-for-each-peer.md).

A request is bound to the lease id under which it began. An earlier idea, to carry a request over
to the next lease id, needed every caller to renew its registrations in the middle of a retry. Now
the primary answers either with the stored result or with "never executed", and the caller starts over.

## Backfill

The plan was to put backfill on the ordered stream, read and queued atomically. That does not work
with data applied at commit: the snapshot lacks the pending writes ahead of it in the stream, and
would overwrite them. It also blocks the stream for each SSD read, and cannot be refused when the
backup is full.

A syncing backup now records the footprint of its stream, and backfill only fills the rest. Backfill
needs no order, no sequence number and no space reservation. A first version reserved space for it
through the grant protocol; that code was removed before it ran, since the receiver can simply refuse.

## A crash during backfill, after a pause

A pauses and is evicted; P takes writes with the new backup B; P crashes; A returns. Only one node
crashed, so nothing may be lost. Filling B from A, with "newer version wins", needs a version on every
byte range and a tombstone for every delete. Going the other way needs nothing new: B's footprint
already names what changed, and exporting it gives ordinary mutations for A to apply.

Two counterexamples shaped it:

- B has only part of the mutations that P resends at promotion. They can be older than what A has
  committed. So B's overlay counts, and B's acknowledgements count, only once it has the whole prefix.
- After the merge A may differ from P in mutations that were in flight, and P is now the fallback.
  So each copy keeps the footprints of what it cannot prove committed, and replicates those keys
  again whenever it becomes primary.

## A damaged block during backfill

Backfill copied a corrupt block as it was, and the rejoined node then freed the only intact one. The
primary now reads such a block as a merge would build it: from the first fallback copy, with the
overlays of the later ones on top. Application reads of a syncing shard do the same.

Two options were only reasoned about. Accepting a fallback block whose stored checksum equals the
damaged one's needs no overlays, but all blocks that end in their own CRC32C have the same checksum.
Waiting for the evicted node would leave a whole shard with one copy for the sake of one block, and
for ever if that node is dead. So a corrupt block is still lost if backfill reaches it first.

## A backup without space

The view knows copy counts, not bytes, so it can choose a backup that the shard does not fit on.
Trying the members in turn was rejected on paper: each attempt costs an epoch, and leaves a partial
copy that must be kept for its overlay. Instead, after 1 s of refusals, the primary asks the members
whether the whole shard fits, and proposes the first that agrees. With no space anywhere the view
does not change, and the search repeats at intervals of up to 16 s.

One cost, known from reading: if the old backup rejects mutations in flight, their part of its grant
stayed promised until either node's lease id ended. Grants are now recalled (rebalancing.md).

## Review by reading

Each suspicion from a line-by-line review was reproduced as a deterministic test before its fix.

| Defect | Effect in the test | Fix |
|---|---|---|
| A page was bounded in bytes but not in blocks | After 81,920 strided one-byte writes, a page had more buffers than a frame's 65,536. A read reply has the same limit | A page ends after 4,096 blocks, and a reader halves such a range |
| A read held its memory while it waited for an unavailable shard | Four reads of a lost chunk took the pool; a read of an intact file failed with `EIO` after 60 s | Memory is taken for each attempt |

Writes still hold their memory while they wait; that was not tested.

Every rule with a `planted_bug` switch has a directed scenario that states the result with and
without it. No rule turned out to be unnecessary. The one against attempts from an earlier term
needs the longest scenario: the same node must become primary twice, through a merge.

The review missed that a backup stays in sync when both holders are evicted at once, and then
refused backfill. Random seeds found that.

## Promotion with a disk that cannot be read

A backup never learns that its last mutation was committed, so a promotion replicates that range
again. If it lay on a dead disk, the read was repeated for ever and the whole shard stayed closed.

| Option | Assessment |
|---|---|
| Overwrite the range with invalid blocks after a timeout | Reasoned about only. It destroys a write that the paused primary holds intact |
| Leave the range out, and refuse to read it | Reasoned about only. If the new primary then crashes, the merge serves the old bytes, although the retry of the write gets its stored success |
| **Leave it out after 500 ms, and tell the new backup** | A merge invalidates only the parts that the returning primary had not committed. A retry of that write waits until the shard is protected |

A related defect showed when other blocks began to spill: a former backup refused to serve its last
write as a fallback copy, so a shard with a dead disk stayed unprotected after that backup's return.
Only a former primary can differ from its successor.
