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
use. It is the known limit of a full store.

## Limits

- A disk that is 100 times slower but serves only small reads at a deep queue may stay within 16 times the
  service time of idle peers. It is then not retired.
- Slowness was tested only in the simulator.
- A disk that returns wrong bytes without errors is repaired block by block, and never retired.
- A reinstated node gets only backups, like one that rejoins.

## Open failures of the simulator

These seeds failed on intermediate builds, so their numbers no longer reproduce them.

| Seeds | Failure |
|---|---|
| 14334 | In a tiny store, the rebalancer moves one backup back and forth without end. No node was retired |
| 2711, 21288 | After a retirement and a crash in a full store, the fallback copy has no space to merge, and its shard stays unavailable |
| 3103 | `ENOSPC` in an empty store after several retirements; possibly the bug of a retired primary that was fixed since |
