# Checking the promises on real daemons

## Problem

The simulator has no kernel, sockets, threads or memory limit. The promises had to be checked from
outside, through POSIX calls, by a checker that shares no code with the store and that also runs on
separate machines.

## The promises and their checks

Check names are those that `tools/promise_checker` prints. Tests are in `tests/cluster`.

| Promise | Workload | Check |
|---|---|---|
| An acknowledged mutation survives one crash, pause or isolation | All | `durability` and `agreement`, on a final read-back from two nodes |
| Also if the writer's node dies before `close` | Files that are never closed | `durability` |
| After `close` or `fsync`, `open` and `stat` see data and size; nothing torn or stale | Own files, with holes and truncates | `visibility` |
| Disjoint ranges are byte-exact, also through `MAP_SHARED` and `msync` | Interleaved cells of 47,008 and 1,501 bytes | `visibility` |
| Appends are atomic and happen once | Shared logs | `append` |
| `O_EXCL` has one winner, also across a retry | Names derived from the clock | `exclusive-create` |
| A replacing rename is atomic | Eight names, skewed | `visibility`, without partial reads or reads that go back |
| Listings show each lasting entry once; moved directories keep their contents | Shared directories | `visibility` |
| A descriptor outlives its name | Files that are unlinked, or replaced from another node | `visibility` |
| `flock` and `fcntl` exclude, publish and revalidate | Read-modify-write | `lock`, `visibility` |
| Survivors get no error and do not hang; a resumed node loses only locks and unlinked files | All | `error`, `termination` |
| `ENOSPC`, `EROFS` or `EIO`, never `ENOENT`, zeros or a short result | Full stores, 8 nodes down to 1, two crashes | `error`, with all others still on |
| Stage-out copies what it can and names the rest | The last two of those | `test_faults_sequences.py`; more in `test_staging.py` |
| Resident memory stays under `--memory` | Every fault test | Peak RSS; a memory cgroup in `test_faults_memory.py` |
| Teardown leaves no process or mount | Every fault test | The fixture; more in `test_lifecycle_teardown.py` |
| Bring-up deadline; access by the job's user only | Not here | `test_bring_up.py`, `test_lifecycle_access.py` |
| Modes, `mtime`, `RENAME_NOREPLACE`, rename cycles, disk faults | Not under real faults | |

## Design

The alternatives were only reasoned about.

- **A regular register for each cell, not a search for a linearization.** The store promises
  close-to-open consistency, and three prefix maximums decide each read in logarithmic time. The price
  is that atomicity across two names is not checked.
- **Contents name their write**, so a reader verifies every byte and logs one token for each cell.
- **Counters hold tokens, not sums.** After one update with an unknown outcome, a sum hides a lost one.
- **Races use names from the wall clock.** A barrier through the store would hang in every fault.
- **A failed write stays concurrent for ever.** That is sound, and weakens the check of its own cells.

## Findings

No run returned a wrong byte, lost a write or exceeded `--memory`. Five findings were wrong errors.

| Symptom | Cause | Outcome |
|---|---|---|
| A job that was suspended for 62 s got `EIO` from calls in flight | The I/O timeout ran during the pause | It now runs on `RunningClock` |
| A resumed node read `ESTALE` from an unlinked file | The mount treated a descriptor like a path whose lookup can be repeated | `EIO` |
| After two crashes, a listing returned `EIO` and no entry | The mount dropped the pages that it had already fetched | They are returned first |
| Without an SSD, overwrites got `ENOSPC` after a node's death | Its copies took the fullest survivor from 270 to 286 MiB, and the limit, which already reserves for the next death, was 288 | Overwrites of whole blocks may borrow the reserve |
| With no fault, `ESTALE` from the lookup of a directory that another node had moved | Inferred, not traced: the kernel only tries its rename mutex when it moves a cached entry | At first the checker allowed it in that one workload. Fixed later, and the allowance removed: `mount-wrong-answers.md` |

For the last, an inode number for each parent would avoid the move, but would break `getcwd` after a
local rename (reasoned about only).

## Wrong guesses

- **Memory can be 85% full.** With an SSD, a daemon of 256 MiB spills at 82% resident, and one of
  512 MiB at 83.5% since the block cache has its share. Without one, 32 daemons of 512 MiB refuse writes
  at 75%. The tests now store data of 90% of `--memory` and require that every node spills; without an
  SSD they fill 85% of the capacity that `statfs` reports, which is less than was asked for.
- **Backfill outlasts a status query.** `mayfly status` waits a second for a paused node, and backfill
  had ended by then. The test now limits one node's send rate, and requires that a shard is unavailable.
- **A new name for each directory move is harmless.** Each listing is checked against every name that
  was ever used, so the check was quadratic. Moves now alternate between two names.

## Measurements

One run of `benchmarks/faults.py` for each, on a 32-core VM that was **busy with builds and other
tests** (load average 3 to 200), before the block cache existed; the second run is of a later build.
All rows but the last had 8 nodes of 1 GiB.

| | Result | Target |
|---|---|---|
| Longest stall after a silent death of a follower, of the leader | 1.82 s, 2.66 s | 3 s |
| After a pause | 1.89 s, 2.66 s | 3 s |
| After a daemon crash | 0.09 s, 0.08 s | 0.5 s |
| Writes during re-protection | 547 of 637 MiB/s, 86%; second run 491 of 649 MiB/s, **76%** | 80% |
| Time to restore two copies of 904 MiB under that load | 6.5 s; second run 7.5 s | |
| Evictions with every core busy | 0 in 2 minutes | 0 in 10 minutes |
| Data at the first `ENOSPC`, 32 nodes of 512 MiB, no SSD | **68%** of the raw capacity | 85% |

The capacity target is missed at this node size. In an earlier run that reached 69%, the daemon's own
needs left 464 MiB of each node for data, and the reserve for re-protection 420 MiB. When every writer
had been refused, the nodes held from 328 to 410 MiB: files of up to 1.5 MB fill so small a node
unevenly. The guess that all three losses shrink with larger nodes was wrong, as follows.

## Capacity without an SSD

One run each at commit 9d28210, on a busy machine, with the writers stopped at the first `ENOSPC`.
Percentages are of `--memory`, and are means over the nodes unless stated.

| Nodes | Largest file | Data | `memory_used_bytes` | Resident | Resident, fullest node |
|---|---|---|---|---|---|
| 32 of 2 GiB | 1.5 MB | **71.2%** | 71.6% | 72.3% | 77.9% |
| 16 of 1 GiB | 262 kB | 72.9% | 73.4% | 74.5% | 76.0% |
| 66 of 512 MiB | 262 kB | 76.5% | 77.2% | 79.4% | 84.0% |

The first row divides as below. The first four losses are computed from `memory_budget.cc` and
`space_ledger.cc`; they leave 1,592 MiB, which is what `statfs` reported.

| | MiB of 2,048 | Share |
|---|---|---|
| Fixed overhead: pools 191, shared memory 53, runtime 50, block cache 32, metadata cache 8 | 335 | 16.4% |
| Fixed overhead: space for deletes and size updates | 9 | 0.4% |
| Re-protection reserve: 5 more shard copies beside 128 | 64 | 3.1% |
| Re-protection reserve: three standard deviations | 48 | 2.3% |
| Uneven filling, with unspent grants: nodes held 1,359 to 1,580 MiB | 127 | 6.2% |
| Metadata and rounding to pages | 7 | 0.3% |
| Data | 1,459 | 71.2% |

**The fixed overhead alone exceeds the 15% that the target allows**, and its share grows with the node:
by the formula it is 12% at 512 MiB, 15% at 1 GiB and 18% at 16 GiB. Only after the pools reach their
limits does it fall, to 12% at 32 GiB and 9% at 64 GiB. With the writers stopped, 16 of the 335 MiB were
resident. The other losses add up to 12.4%, so a smaller budget alone would not reach the target here.

## Review of the tests that changed after a failure

The reviewer wrote neither the store nor these changes. The additions named here are the reviewer's, and
each passed its first run.

| Change | Verdict | Reason |
|---|---|---|
| With an SSD, "every node spills" replaced "85% resident" | As strict | It stores more data, and a RAM tier that spills cannot be fuller. With the overwriters running, one run had 85.1% resident and 81.9% used. But they rewrote 6 MiB each and needed no new memory, so the test now also creates files across the fault |
| Without an SSD, 85% of the `statfs` capacity | **Weaker** | That is 63% of `--memory` used and 67% resident. No size above reaches 85% before `ENOSPC`, so **the literal case is unmet**, and the cause is in the store. `test_fault_without_ssd_after_enospc` adds the fullest state that applications can reach |
| A send rate limit in the backfill test | As strict | It makes the second fault fall inside the backfill, which the required `unavailable` state proves. No error is allowed, and the limit ends before recovery |
| The restart test keeps the state directory | Valid, with a gap that is now closed | The disk file is an `O_TMPFILE`, so an old disk equals an empty one. A restart without state was tested only without load; a follower now does it under load. Rank 0 without state still needs another node's address as `--rendezvous` |
| The checker allows `ESTALE` for moved directories | **Weaker** | It exempts an error that reaches an application with no fault, whose cause is only inferred, and it has no bound on the rate. It is narrow: one error, one operation, never in the read-back, and successful listings are still checked. None of 490 such listings failed during this review |
| `Store.pause_node` waits until all threads have stopped | Stricter | `kill` returns before the threads stop, so a "paused" daemon could still answer. It changes no assertion |

## The preload library under faults

The tests of a dying writer and of paused nodes also run their recorders under `mayfly exec`. The first
version passed without testing the library: the recorders ran outside their daemon's network namespace,
could not reach its abstract socket, and silently used FUSE. They now enter the namespace, and a
recording fails unless each of its daemons has mapped a client's shared memory. All eight cases pass.

## Two tests that passed only by timing

- **Eight nodes down to one** allowed only `EROFS`. A mutation that is in flight at the last death has
  an unknown outcome and gives `EIO` after the I/O timeout. The test now allows one `EIO`, for an
  operation that spans the moment at which the store became read-only.
- **A restarted node** read one recording back while a second still renamed across directories on that
  mount, and met the documented `ESTALE`. The load beside the read-backs is now the `bulk` mix, which
  is narrower; the assertions are the same. The original load returned with the fix of `ESTALE`.

A further run of the first test gave a second `EIO` on the same file. From the code: after a `close`
that cannot publish, the last node's next open for writing waited behind it for the whole timeout. That
open now gives `EROFS`, which `OpenForWritingBehindAStalledCloseGivesErofs` checks. The first test also
requires that its `EIO` is a mutation. It then passed 24 runs of 24 at commit 08ba861, on a busy machine.

## Second review: locality, rebalancing, overlapped staging and S3

The reviewer wrote none of the code or tests under review, which are those from c33d1d0 to 5d323a1. The
fixes and additions below are the reviewer's own. All runs were on a busy machine.

### New promises and paths

| Promise or path | Checked on real daemons by |
|---|---|
| A file placed on its writer's node survives that node | `SequentialFiles` (new), `BulkWrites`, `LargeObjects` |
| A read from a backup, or data that came with a lookup, is current | Every reading workload; the second only with preload or S3 |
| Coalesced lookups and listings are current | `Listings`, `ExclusiveCreates`; shared pages only in the simulator |
| A delegated shared lock excludes writers, and its loss gives `EIO` | `SharedLocks` (new). No workload took a shared lock before |
| Rebalancing keeps two copies | `test_promises_locality.py` (new) and `test_faults_memory.py`: a crash after a rejoin |
| The whole input is visible during an import, and changes to it last | The `imported` mix, with a crash and a pause; no partition |
| An overlapped stage-out equals a blocking one | Not the checker: `test_overlapped_stage_out.py` |
| Objects are atomic and durable; conditions and listings hold | The `s3` mix, with a pause and a silent death; no healed partition |
| With write-behind, `close` and `fsync` acknowledge | Not reviewed |

Temporary counters in the daemons showed which paths one run reaches:

| Mix | Local writes | Backup reads | Small files | Coalesced | Shared pages | Migrations |
|---|---:|---:|---:|---:|---:|---:|
| `locality`, mount | 696 | 1,321 | 0 | 134 | 0 | 86 |
| `locality`, preload | 6,400 | 25,421 | 131 | 33 | 0 | 96 |
| `posix`, preload | 4,065 | 6,616 | 321 | 323 | **0** | 112 |
| `s3` | 184 | 564 | 345 | 0 | 0 | 134 |

With the query for delegated locks removed from the daemon, `SharedLocks` reported 53 violations in 25 s.

### Defects

| Wrong result | Cause | Found by | Fix, and the test that failed before it |
|---|---|---|---|
| A small file reads as zeros in a nearly full store | Its lookup inserted a block while the cache's memory was being released. The test shows the insertion; the zeros are inferred | Reading | No insertion while suspended. `SuspendedTableLosesItsBlocksAndTheirMemory` |
| Stale data after `close` | A backup that a migration has replaced keeps its lease. With an old view it wrote, closed and then read its own old copy | Reading | The primary answers only senders that know of the migration. `ReplacedBackupWithAnOldViewServesNoStaleData` |
| Stale data after `close`, for as long as it stays cached. Older than c33d1d0 | Removing an evicted writer fenced only the shards beyond the size, so an overwrite could commit after the inode's last version | Reading | All shards of the file are fenced. `OverwriteThatCommitsAfterTheEvictionLeavesNoStaleBlock` |
| A file changes under a preloaded process's shared lock | The read compared lease ids on a node that had not learned of its eviction | `SharedLocks`, second run | The read waits for a renewal. `ReadFailsEvenBeforeTheNodeKnowsOfItsEviction` |
| Two waiting conversions of shared locks hang | Each kept its shared lock, which Linux does not | Reading, after the hang below | `TwoWaitingConversionsDoNotDeadlock` |
| A new descriptor takes over the `flock` state of a closed one | FUSE's owner id encodes a reused kernel address: a counter saw that 1,362 times in 18,982 operations | The same | The handle is the owner. No directed test |
| `ENOENT` on a node whose daemon is being restarted | The directory is bare between the two mounts | `test_restarted_node_catches_up_before_it_answers[crash_daemon-0-True]`, once | Fixed later, with the test unchanged: see [bring-up-and-teardown.md](bring-up-and-teardown.md#restarting-under-running-applications) |

In one run, of the daemon without the query above, two `LOCK_EX` calls waited for 88 s, until the run
was ended. The two `flock` defects together would explain that, but it was not traced and did not recur.
`F_OFD_SETLK` has the same kind of owner id, which FUSE does not tell from a process's. That was
confirmed and fixed later: see [mount-wrong-answers.md](mount-wrong-answers.md#open-file-description-locks).

The simulator passes 1,000 seeds with `overwrites_not_fenced` or `stale_backup_serves_reads` planted, and
fails one with `write_ignores_unknown_placement`. These rules depend on their directed tests.

Wrong guesses: that a delayed `AddWriter` could move a local range under written data (the next request
makes the placement final), and that an import copies a leftover precopy directory (listings omit it).

### Verdicts on changed tests

| Change | Verdict | Reason |
|---|---|---|
| Membership: one epoch may evict and admit | As strict | The evicted incarnation's lease id is still below that epoch, and id 0 is still checked |
| Membership: a lone decision of one of two members may vanish | Weaker, and justified | Only the last decision, only if it changes no member, and only once no running node knows it. Nobody is left to disagree |
| A leader's death among 1,000 nodes may take 12 s, not 3 s | **Weaker**, because the product is | Leases there are 8 s, and 9 s fails. The manual still said 2 s |
| A sole survivor's `EIO` for a directory that was never imported | **Weaker**, partly restored | It also hid every file below. The walk now requires the names that lookups had found. The gap in the product remains: listing needs new inodes, and temporary ids would have to survive the peer's return (reasoned only). The promise now states it |
| The directed fixture has no local placement, backup reads or rebalancing | As strict | It tests what it did. With the first two forced on, 259 of 261 tests pass; two count requests or bytes of given nodes |
| Simulated lookups used only `look_up_for_reading` | **Weaker**, restored | The mount's lookup had left the workload. Both are used now |
| New draws: imports, migrations, exit notices, more `flock` | As strict | No fault was removed, nor any planted bug from the sweep. POSIX locks fell from 80% to 50% of locks |
| Iterative deepening in the linearizability search | As strict | It accepts only with a complete order |
| A sole survivor's lookup may identify a directory | As strict | It binds only an unknown id, of a directory whose `mkdir` is in the order |
| `SuccessorUnlinksTemporaryFileOfNodePausedBeforeRename` | Stricter | A read-only directory can no longer stop the late rename in place of the rule |
| `OpensDelegatedFileWithoutRequest` | As strict | With polling, a request needs no `sendto` until the session is idle. It also covers `flock` now |
| 85% of `--memory` in `test_faults_memory.py` | Stricter, but **skipped below 96 GiB** without an SSD | The case after `ENOSPC` still runs everywhere |
| A divided read-back of fills | As strict | Each file has one write, which is compared byte by byte. Only the second reader is gone |
| Overwriters warm up for 120 operations, not 300 | As strict | That precedes the fault. An unwritten cell could only add an error |
| A fill may last while it progresses | As strict for answers | A hang still fails; a slow fill no longer does |
| Eight nodes down to one | Stricter | Its one `EIO` must be a mutation |
| `ESTALE` exemptions removed; evictions of a leader within 2.3 s | Stricter | |
| `needs_lease`; evictions counted once for each epoch | As strict | The first is the documented `EIO` of an evicted node, in new workloads only |
| `BackupCopiesSpillFirstWhileTheDiskKeepsUp` | Weaker, as the product is | A burst now takes any clean block. That costs time, not data |
| 20 flipped bits; `EvictionReturnsUnspentGrants`; `TreeThatKeepsChangingIsReported`; a verified file is skipped in a read-only archive | As strict | The same outcomes are required, of the new behavior |
| All others | As strict | Additions, moved helpers, renames and new constants |

## Third review: shared files, prefetching and restarts

The reviewer wrote none of the code or tests under review, which are those after 6f26a2d. The fixes and
additions below are the reviewer's own. All local runs were on a busy machine.

### New promises and paths

| Promise or path | Checked on real daemons by |
|---|---|
| A deferred `fsync` or `close` is visible to every later `open`, `stat` and `lseek` | `Checkpoints` (new). The other shared files hardly reach that path: it needs three writing nodes, two handles on a node, and data beyond the first chunk |
| An `O_TRUNC` that a node answers itself erases what others have written | `TruncatedCheckpoints` (new) |
| A prefetch changes no result of an import | The `imported` mix: its files have several chunks and consecutive numbers |
| Reads on memory that the store lends are right, and stay under `--memory` | `locality` and `imported` on nodes that spill; peak RSS |
| A restarted node's paths never lead to the local disk | `test_lifecycle_restart.py`, as root and as `nobody` |
| An existing mapping shows changes after an `open`, `stat` or lock | Nothing, apart from locks. Now `test_open_stat_and_lock_refresh_an_existing_mapping` |
| `mtime` after a deferred flush; `F_OFD_SETLK` under faults | Only the simulator and directed tests |

Daemons with one rule removed fail both cases of `test_promises_checkpoint.py`:

| Removed rule | Violations: mount, preload |
|---|---|
| `flushes_not_collected` | 20, 26 |
| `collection_keeps_deferral` | 23, 16 |
| `first_write_keeps_shared_holds` | 8, 5 |

### Defects

Both were found by reading, in the front ends, which the simulator does not run.

| Wrong result | Cause | Fix, and the test that failed before it |
|---|---|---|
| A mapping kept old data after a preloaded `stat` or `open`. Older than 6f26a2d | Those calls bypass the kernel, and nothing revalidated its pages. A read-only mapping caught up at the next poll, a writable one never | The daemon revalidates if the kernel has a reader of the file. The mapping test above |
| `mmap` or `sendfile` without `fstat` could use an old size after `open`. Shown on `PageCache` alone | A writing node's lookup may now return an old size, which the open corrects. If another file's lookup had taken the slot of that size, it did so only while several nodes still wrote | A forgotten size counts as 0. `OpenExtendsTheSizeOfAnOlderLookup` |

Reasoned only, and left: a lock with `SEEK_END` on a new `O_WRONLY` descriptor uses the kernel's size,
which can be old if the node already writes the file.

Wrong guesses: that a new file has a chunk limit of 0, so that a local `O_TRUNC` could miss its first write
(the limit starts at 1), and that the stage-out of one file gives the archive directory its parent's mode.

### Verdicts on changed tests

| Change | Verdict | Reason |
|---|---|---|
| `TestNodeFault::test_stage_out` waits for temporary files to go | Weaker, and justified | The manual already allowed a resumed node that one file. One that stays or is renamed still fails the test |
| The two tests of a killed supervisor expect root's dead mount | Stricter for applications, **weaker** for teardown in one case | They now require the error. As root, six combinations of killed processes left nothing within 4 s. A seventh, everything but the watchdog, leaves the dead mounts, where it used to leave only files. The next `down` removed both, and the manual says so |
| The simulator's checker splits writes at 16 KiB | Weaker, and justified | It concerns only concurrent or failed writes, which may interleave or be partial. It applies to files without a local range too |
| A sole survivor's lookup may see a create that later fails | **Weaker**, as the product is | It needs the reader's own eviction during that create. Only `docs/testing.md` said so; now `docs/failures.md` does |
| A fifth of the simulated lookups and writable opens may return too small a size | Weaker for those calls, and justified | That is the new interface. The size may still not be too large, and `stat` and reads are as strict |
| 12% of the simulated clusters of three or more share one file | As strict | No fault was removed. The other workloads have that many fewer seeds. Each of the five new rules, when removed, fails 2 to 30 of 1,000 seeds |
| `ReadFetchesOnlyItsChunkAndAsksOnce` avoids a chunk's first byte | As strict | That byte now prefetches, which has its own tests |
| `ReadaheadDoesNotCacheAMissingChunkAsAHole` has a longer file | As strict | It still fails without its rule |
| `DiskMovesMemoryFromTheStoreToReadsInFlight` is gone | As strict | So is its feature. Loans have their own tests |
| Polling ends at a file's first size query | **Weaker**, as the product is | No test was relaxed, but the manual now lists two more limits of `sendfile` and `SEEK_END` |
| The checker reads the code of an S3 error in a 200 response | As strict, by another reviewer | See below, and [separate-machines.md](separate-machines.md#all-interfaces-and-mixes) |
| A test worker exits 2 minutes after its timeout, and is not restarted | Stricter | A hang now fails the run |
| All others | As strict | Additions, moved helpers and changed messages |

## Fourth review: S3 errors in a 200 response

The reviewer wrote neither the endpoint nor commit 11ecaa9, and ran only the client's unit tests.

- **As strict.** Three codes now get the errno that their HTTP status already had, and the same checks
  apply: `EIO` needs an evicted node or a scenario that allows it, and `EEXIST` another creator. Any other
  code is still `EPROTO`.
- **A damaged success body was not the cause.** With the old client and botocore 1.29.27, a connection
  that closes early gives `EIO`, and malformed XML an uncaught parse error. Only an `<Error>` or an empty
  body gives `EPROTO`, and `send_slow_response` always sends the XML declaration. An empty body now raises
  a parse error too, which `termination` reports.
- **The original code remains unknown.** `InternalError`, which stands for any errno without a mapping,
  `InvalidPart` or `NoSuchUpload` would have looked the same and would be a defect. Reading the completion
  in `src/s3` showed no cause for them; the file system's errors below it were not traced. The checker
  would still report them, but the rerun had no late error, so it does not confirm the diagnosis.
- `test_s3_client.py` now uses the endpoint's chunked format, and adds `InsufficientStorage`, a late
  success, an early close and three malformed bodies. The old client fails 4 of its 9 cases.
