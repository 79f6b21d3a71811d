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
| Modes, `mtime`, `RENAME_NOREPLACE`, shared locks, rename cycles, disk faults | Not under real faults | |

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
