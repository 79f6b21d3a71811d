# An independent check of the promises under partial failures

A model made this check. It wrote none of the store's code, and took the promises from the requirements
and the manual. It wrote the workloads and checks that are named here as new.

## Problem

The [promise checker](promise-check.md) covered crashes, pauses and partitions. Under faults that leave a
node half alive, it had four gaps:

- Its lock file was held for 2 ms and its unnamed file for one step, so a pause rarely met either.
- It allowed `EIO` after any long lock operation of a paused node, whether or not anybody else wanted the lock.
- Nothing checked the waits of healthy nodes, or what `status` said.
- Few of its calls needed a disk, and no test had a slow disk, or a crash after a bad link or rotted blocks.

## The promises and their checks

| Promise | Workload | Check |
|---|---|---|
| An acknowledged write survives a failed disk or a bad link, and a crash after re-protection | All; `cold` (new) keeps the disks in use | `durability`, `agreement` |
| Damaged data never reads as zeros, short or missing | The same | `visibility`, `durability` |
| Healthy nodes, and the applications of a retired node, get no error; no `ENOSPC` while other nodes have space | All | `error` |
| A healthy node waits at most 10 s, once; 8 s more for a silent node's lock | All | `stall` (new) |
| `status` says `ready` only if everything has two copies | `record-status` (new); the crash follows the first `ready` | `status` (new), `durability` |
| A fault evicts or retires only its node, once | `record-status` | `eviction` (new) |
| Resident memory stays under `--memory` | `record-status` | `memory` (new) |
| A silent node's lock excludes for the grace period | `lock_files` (new) | `lock`, now also on tenures |
| After a revocation, no write of the holder's session takes effect | `lock_files` | `fence` (new); `lock` for a write in flight |
| A pause fails nobody without a conflicting request, nor another session | `private` (new), in a session beside `lock_files` | `error`, now stricter |
| An unnamed file outlasts an eviction | `private` | `error`, `visibility` |
| The scrubber repairs cold blocks before the other copy is needed | `fill` | `durability` after a crash |

Not checked here: `EROFS` and stores that are full as a whole (`test_faults_sequences.py` has them), memory under
many open listings, S3 and staging under these faults, and two partial failures at once.

`test_promises_partial_failures.py` runs every fault on local daemons. It applies no time limit, since its
machine may be busy, so `stall` and `status` run only on separate machines and on constructed histories.

### The checks can fail

`test_partial_failure_checks.py` gives each new check a history with and without its defect. They also ran
against a build from before the handling of partial failures, on one machine, once each:

| Fault | Violations |
|---|---|
| Pause of 5 s; of 12 s | 126 `lock`; 179 `lock` and 282 `fence` |
| Pause until the eviction, under `private` | 3 and 4 `error` |
| Failed disk | `status`: ready after 15.6 s |
| MTU mismatch for 20 s | `stall`: a write of 26.6 s |

## Set-up on separate machines

Stores of 8 virtual machines with 4 cores, joined by tunnels with a round trip of 3 ms and an MTU of 9,000.
Their speeds vary by up to a factor of 2. `--memory 256MiB --disk 2GiB`, default timeouts, a new store for each run.

1. `fill` writes 1.3 GB. Then each node runs 9 workers in four sessions: 2 `posix`, 2 `cold`, 3 `lock_files` and 2
   `private`. Every other node uses the preload library. A node stores about 580 MiB, 2.3 times its memory.
2. After 12 s the fault begins. Those of links and processors last 35 s, and those of disks to the end.
3. Another node's daemon is killed as soon as `status` is `ready` again, or after 25 s if the faulty node keeps its
   copies. A *silent* crash drops its packets first.
4. The load runs until 12 s after the fault's end, and at least for 44 s. The survivors then read everything back.

| Fault | Injected by |
|---|---|
| Disk fails; turns read-only; fills | Shutting its ext4 down; the immutable flag; `fallocate` of the free space |
| Disk hangs; only its writes hang | A cgroup limit of 2 bytes a second; `fsfreeze` |
| Disk is slow | A cgroup limit of 50 operations a second. Unlimited, one thread made 3,800 writes or 5,600 reads of 16 KiB |
| Rot | Random bytes in 8,000 blocks under load, without a crash; or in 4,000 blocks of an idle store, with load and a crash once they are repaired |
| MTU mismatch; loss | Dropping received packets over 1,000 bytes; 20% in each direction |
| Slow node | Stopping the daemon for 100 ms after each 1 ms; or a quota of 1% of a core |
| Pause | Stopping all its processes and dropping its packets |

A temporary script on each machine followed this schedule. The check allowed 50 ms of clock skew and no further errors.

## Results

| Round | Commit | Runs | Operations | Status samples | Runs with a violation |
|---|---|---|---|---|---|
| 1 | 505736a | 21 | 1,731,895 | 23,984 | 8, of which one was the check's own mistake |
| 2 | 767fc6c | 24 | 2,069,193 | 25,075 | 2, both `stall` under packet loss |
| 3 | 77ebf84 | 6 | 564,873 | 5,872 | 0 |
| 4 | 0cba471 | 14 | 1,326,542 | 11,880 | 1: a second `stall` under packet loss |

Rounds 3 and 4 repeated only some faults, chiefly those whose handling had changed.

No run returned wrong data, or lost a write to an injected fault, apart from the mistakes below. `status` made no
false claim, no healthy node was evicted, and no release assertion fired. The highest peak RSS was 236 of 256 MiB. Each
pause of 15 s or more revoked a lock, and no write of the fenced session took effect. No unnamed file was lost.

The longest operation of a healthy node in seconds, one figure for each run, without waits for locks. Those took at
most 15.6 s, except in the two runs of round 1 with the full disk and the stopped daemon. Without a fault, the longest
operation took 0.4 to 1.7 s. Bold runs violate the stall bound.

| Fault | Round 1 | Round 2 | Round 3 | Round 4 |
|---|---|---|---|---|
| Disk fails | 0.8 | 0.9 | | 0.5 |
| The same, then a silent crash | 2.0 | 2.2 | 2.9 | |
| Disk hangs; only its writes | 2.7; 2.4 | 0.6; 1.3 | 0.7 | |
| Disk turns read-only | 0.9 | 0.9 | | |
| Disk is slow | 0.9 | 0.9 | 0.8 | |
| Disk fills | **21.8** | 0.8, 0.5 | 0.8 | 0.7 |
| Rot under load; in an idle store | 2.0; 0.7, 1.2 | 0.7; 0.7 | | |
| MTU mismatch | 7.2, 7.3 | 7.3, 7.5 | 7.5 | 7.5 |
| 20% loss | 7.6, **12.3**, **19.0** | 9.1, **7.9** (repeatedly), **24.3** | | 6.7, 6.8, 4.7, 5.2, 5.8, **6.2** (see below) |
| Daemon stopped for 99% of the time | **25.8** | 6.8, 7.5 | | 6.2 |
| Quota of 1% of a core | | 7.2 | 7.5 | |
| Pause of 2.5 s; 4.5 s; 15 s; 70 s | 2.2; 2.5; 2.3 | 2.1; 2.4; 2.2; 2.3 | | 2.4 (15 s), 2.0 (70 s) |
| Pause of 15 s, then a silent crash | 7.4 | 8.9 | | 2.3 |
| Partition of 15 s | 2.2 | 2.3 | | |
| Only the crash | | | | 0.8 |

In the bold run of round 4, one worker had two consecutive operations of 3.9 and 3.7 s. All long operations of
that run lay within 8.0 s of the fault's start. The check sees one mix at a time, and in that mix no third operation
overlapped both, so it counted two stalls. The check was not changed, and the run was not repeated.

The scrubber of the idle store repaired all 4,000 blocks in 196 and 187 s.

## Findings

| Symptom | Cause | Outcome |
|---|---|---|
| After a full disk and a crash, all writes waited 22 s in a store that was a third full | Re-protection chose the full node for new backups | Fixed; four clean runs |
| After an MTU mismatch of 35 s, the node rejoined 27 and 31 s late, and its calls got `EIO` | TCP's retransmission backoff on the echo connection | Fixed; it rejoined within about 7 s in four runs |
| After a pause of 15 s, the node's calls waited until 27 s, and healthy nodes 7 to 9 s for it. After one of 70 s, its calls waited until 113 s | Inferred: the same backoff on the returning node's own connections | Fixed; in three runs of round 4 its calls ended within 3.3 s of the pause |
| A daemon at 1% of its speed stayed, and healthy nodes waited 26 s | It counted as loaded | Fixed: it is retired or evicted; five clean runs |
| A node with 20% loss stayed, or was evicted only after 17 s | Inferred: it still moved enough to count as loaded | A first fix passed one run of three. After a second, six runs of six showed the eviction by about 9 s |
| **Without a fault**, the shared mapped file became damaged for good | Reads of an unnamed file, open with `O_RDWR`, evicted the copy that a page's merge needed | Fixed; a directed reproducer passes, and it did not recur in 44 runs |
| After `SIGTERM` to all daemons at once, one kept its mount for a minute | It found no holder of a job's plan, and waited for one | Seen once; open. Later runs killed the daemons |

## Mistakes of the check

- **One `pread` is no whole read.** When a daemon died, a preloaded read of 5 MB returned the part that it had, as
  POSIX allows. The workload took that for a short file in two runs. It now reads until the end of the file or an error.
- **A scrubber's pass is longer than `disk_used_bytes`**, which omits blocks that are also in RAM. The first idle run
  crashed a node with 1,718 of 4,000 blocks repaired, and nine reads gave `EIO`, as documented for that case. Later runs
  waited for all repairs.
- **The first packet filter missed rank 0's rendezvous port.** The run with loss on rank 0 was repeated, and was worse.
- **A test disk was smaller than intended.** A daemon divides the free space by the number of daemons on its host, so
  the faulty node of the local tests began with about half of the others' capacity. The image is now larger.

## The repeat after the last replication fixes

Another model repeated nine runs at `5e568dc`, with the same checker and limits: a full disk and a failed disk (two
runs each), 20% packet loss (two), a pause, a hung disk and an MTU mismatch, each followed by a crash. None of the
820,000 operations violated a promise. A healthy node waited at most 7.6 s, apart from waits for a silent node's locks.
It was not confirmed that these runs reached the code of those fixes; directed simulator tests do.
