# Failed disks

## Problem

One of six disks was shut down in a store that was 30% full. Its node only shrank its capacity. `status`
said that all data had two copies, healthy nodes got `ENOSPC` at 35%, and one later crash lost files. Only
a hang of 30 s had an effect: the node gave up its lease, and its applications with it. Nothing read cold
blocks, so damage showed only when the other copy was gone.

## How the node gives up its copies

Only the last option was built; the others were reasoned about.

| Option | Assessment |
|---|---|
| Give up the lease for good | No new protocol, but 64 workers die for one disk |
| Evict the node, and let it rejoin without copies | Reuses all fencing. But it ends the node's lease id, with its locks and appends in flight, and a last in-sync copy becomes unavailable for a moment and needs a second eviction |
| Migrate everything away | Keeps two in-sync copies, but a migration reads the failed disk, and primaries cannot migrate |
| **Withdraw the copies in the view, and keep the lease** | Reuses backfill, fallback copies and merges. A primary can now lose its shard while it has a lease |

The rule is a function of the view, applied after every change: a protected shard drops its retired holder. A
syncing shard therefore keeps its primary until the backfill ends, without any further message.

I first assumed that a handshake with the old primary was the only new rule. Reading `call_shard` showed a
second: the steps of an intent were fenced by the old primary's lease id, which no longer ends. A delayed
`TrimData` erased data that was written after the truncate. Such requests now name the sender's term.

The directed test of the handshake first passed with its planted bug too: a write to chunk 0 waits for the
new primary's holder recovery, which happens to ask the predecessor. Writes to other chunks do not.

## Detection

| Choice | Rejected alternative |
|---|---|
| Busy time for each completed operation, compared by the leader with the median | Latency grows with the queue, so it would blame the node with a hot file. An absolute limit does not fit both NVMe and a shared test disk |
| Time is counted in ticks of the monitor | The age of an operation includes a suspension of the job |
| A read on a stalled disk fails as "try again" | With `EIO`, two disks that stall together for 5 s would fail applications |
| A full disk hands over shards one by one, to nodes that accept them | Disks usually fill together. Retiring the first would leave its shards syncing for good, since nobody has room |
| The scrubber's reads double as probes | A write probe would preallocate 256 MiB on nodes that never spill |

The scrubber first skipped blocks that were in RAM too. Its test, with 40 flipped bits and a later crash, still
lost 1 of 48 files: the backfill evicted a clean block whose disk copy was damaged. It now reads the disk
for those as well.

## Results

| Case | Before | After |
|---|---|---|
| 1 of 6 disks shut down at 30%, then writes | `ENOSPC` at 35% | No error up to 60%, 0 evictions |
| The same, and a crash 30 s later | Unreadable files | 0 of 525 unreadable |

The simulator found one wrong error: a retired node that was still a primary answered `ENOSPC` in an empty
store. Such writes now wait for the handover.

It also found a shard that stayed unavailable when one of three tiny nodes was retired and another crashed
4 ms later. I guessed that backfill had taken the space of the merge, and made the retired node refuse it
meanwhile. That did not help, and was dropped: the merge needed 121 kB, with 297 of the node's 347 kB in
use. See "Full stores" below.

## Limits

- A disk that is 100 times slower but serves only small reads at a deep queue may stay within 16 times the
  service time of idle peers. It is then not retired.
- Slowness was tested only in the simulator.
- A disk that returns wrong bytes without errors is repaired block by block, and never retired.
- A reinstated node gets only backups, like one that rejoins.

## Full stores

The simulator had left three failures open, and a check on separate machines added the last row.

| Failure | Cause | Remedy |
|---|---|---|
| A backup moved back and forth without end | Partly used disk pages made it take 181 kB, while its offer stated 168 kB. Each node found the other emptier | A node that is short of space keeps a migrated copy until a mutation changes it |
| The same, without progress | A damaged block aborted one migration five times a second | The interval doubles for each copy |
| A fallback copy could not merge | The crash made its node the backup of other shards, whose backfill and new writes took the space. With two members there is no reserve | A merging node keeps the reserve of three members, and only the merge may use it. That ends after 10 s without progress. A retired node merges at once, and delays only its report |
| `ENOSPC` after several retirements | `fallocate` multiplied one node's space by the number of storage members, which was 0. The original seed no longer replays, so it may have had another cause | At least two count |
| After a full disk and a crash, all writes waited 21.8 s | The full node had the fewest copies, so it ranked first for new backups, and filled up | Each primary asks its new backup, and replaces one whose disk has filled |

9,000 seeds with tiny stores did not show the endless rebalance. A loop over random writes without faults showed it in
about 1 of 500 stores, always with 5 nodes and 2 shards. A better estimate was only reasoned about: any remaining error
allows the same cycle between two nodes at their limits.

My earlier guess about backfill and the merge was half right. Refusing backfill was not enough, because new writes took
the space too.

In seeds that all have three tiny nodes and many retirements and crashes, 2 of 12,000 still end with a waiting
shard. With any number of nodes and somewhat fewer crashes it was 3 of 6,000 before. In both remaining seeds, the two last
nodes were nearly full. Two further remedies were only reasoned about:

| Option | Why not |
|---|---|
| Keep the reserve in a store of two storage members until re-protection ends | After a single disk failure, the writers of a three-node store that is two thirds full would wait |
| Drop second copies to make room | The missing primary may only be paused, and one crash could then lose data |

The checker still rejects such a seed.

### An overlay on the merging node

Seed 24189 ended with a waiting shard after one crash. Node 0 had rejoined as the syncing backup of a shard whose
first fallback copy it held. When the primary crashed, it merged its own overlay like a remote one, so it had to store
a page of 17,104 bytes twice, with 428,615 of 442,076 bytes in use and a repair limit of 99.5%. The merge's reserve did
not help: the space was taken before the crash, while the store had two storage members.

Only the last option was built.

| Option | Assessment |
|---|---|
| Exceed the capacity until the promotion | An overlay can be as large as its shard, so `--memory` would not hold |
| Erase each page from the overlay once it is merged | A returning primary still counts on that backup. A restarted merge, and a read of the fallback copies, would apply older overlays over the moved data |
| Drop second copies | Rejected above |
| **Merge holes, and move the extents at the promotion** | The overlay stays complete for as long as the view names it. The move shares buffers and disk slots, so it is synchronous and needs no disk access |

The merge notes the ranges of a local overlay, and subtracts those of later overlays. It does so on nodes with free
space too, so that the simulator covers the path. The seed now passes, and fails as before with the planted bug
`merge_copies_local_overlay`. Records are still copied, and an overlay on another node still needs space.
