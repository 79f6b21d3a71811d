# Separate machines

## Problem

All other tests share one kernel, one clock and a loopback interface that neither queues nor drops.
They cannot show whether the promises hold when a machine really disappears, or how much of a line
rate the data path uses.

The machines were virtual (AMD EPYC, Linux 7.3, TCP BBR), joined by tunnels that use their own cores,
with a round trip of about 2 ms. Their processors can differ in speed by a factor of 2, and speeds
vary between runs. Each ran `mayfly daemon --rank R --rendezvous HOST:PORT`.

## Faults

Nine machines of 4 cores, `--memory 256MiB --disk 4GiB`, default timeouts. One store went through all
faults in the table's order. `mayfly status` showed two copies of every shard before each one.

Each fault has its own two recordings of `tools/promise_checker`: two workers of the `posix` mix and one
of the `bulk` mix on each node. So `--crashed` and `--evicted` exempt only that fault's nodes. The check
allows 50 ms of clock skew and no further errors. Files of the `fill` mix were written before the first
fault and read back after the last. The destroyed machine ran no workers, since its log would be lost.
Judging by which node logged the evictions, the second to sixth fault hit the consensus leader.
Faults lasted 8 to 12 s. A power loss kills all processes without closing their connections, and drops
unsynced disk writes.

Round 1: commit 755271d, FUSE, 300 Mbit/s a node, MTU 60,000, 22 s of load for each fault.
Operations include the read-backs, which are a third to a half of them. Times are those of the other nodes.
An operation of the checker can consist of many system calls, and took up to 1.0 s without a fault.

| Fault | Operations | Violations | Longest 1 MiB write | Longest operation |
|---|---|---|---|---|
| None, and `fill` | 7,945 | 0 | 0.58 s | 1.02 s |
| Power loss, restart | 7,405 | 0 | 2.44 s | 2.84 s |
| Partition, then power loss, restart | 6,880 | 0 | 2.95 s | 3.03 s |
| Pause | 7,031 | 0 | 3.02 s | 7.25 s |
| Two-way partition | 6,865 | 0 | 2.87 s | 3.44 s |
| One node cannot send | 6,736 | 0 | 3.24 s | 3.54 s |
| One node cannot receive | 6,940 | 0 | 3.34 s | 3.91 s |
| One link fails | 7,801 | 0 | 0.75 s | 2.35 s |
| Machine destroyed | 6,556 | 0 | 2.05 s | 2.60 s |

Round 2: commit cc4d233, even ranks under `mayfly exec` and odd ranks on FUSE, no rate limit, MTU 9,000,
18 s of load for each fault.

| Fault | Operations | Violations | Longest 1 MiB write | Longest operation |
|---|---|---|---|---|
| `fill` (1.6 GB) | 9,620 | 0 | | 0.34 s |
| Power loss, restart | 16,030 | 0 | 0.16 s | 2.19 s |
| Partition, then power loss, restart | 16,164 | 0 | 2.70 s | 2.94 s |
| Pause | 13,705 | 0 | 2.87 s | 2.87 s |
| Two-way partition | 16,056 | 0 | 2.75 s | 2.83 s |
| One node cannot send | 14,997 | 0 | 2.69 s | 3.01 s |
| One node cannot receive | 14,414 | 0 | 3.19 s | 3.49 s |
| One link fails | 17,066 | 0 | 2.12 s | 2.12 s |
| Machine destroyed | 19,836 | 0 | 2.03 s | 2.17 s |

Every fault evicted exactly one node. The only errors were the documented ones: 15 `EIO` on evicted
nodes (lost locks and unlinked files), and 4 `ESTALE` from the kernel's limit on moved directories.

- The target of 3 s for the longest stall is missed by up to 0.34 s for single writes, and only when
  the leader fails: the election precedes the lease's expiry.
- The 7.25 s of round 1 were two reads of one file on one node, which began after the eviction. Other
  nodes read that file meanwhile. [The cause](failover-stall.md) was not the fault.
- The first check of round 2 reported thousands of violations, because the logs of two nodes were
  missing: a timeout of the collecting command had interrupted their read-back of `fill`. That
  read-back was repeated; the recordings were not.

Rounds 3 (commit 5ef060c) and 4 (1168609) follow [the changes to the failover](failover-stall.md). They
are like round 2, but with an MTU of 60,000, 14 s of load and faults of 6 to 7 s. The times are those of
the longest operation on another node.

| Fault | Round 3 | Round 4 |
|---|---|---|
| Follower: power loss, restart | 2.13 s | 2.16 s |
| Follower: partition, then power loss, restart | 2.30 s | 1.96 s |
| Follower: pause | 2.25 s | 2.02 s |
| Leader: partition, then power loss, restart | 2.24 s | 2.23 s |
| Leader: pause | 2.20 s; 2.39 s at 300 Mbit/s | 2.22 s |
| Leader: two-way partition | 2.77 s | 2.29 s |
| Leader: cannot send | 2.23 s | 2.52 s |
| Leader: cannot receive | 2.46 s | 2.38 s |
| Machine destroyed: the leader in round 3, a follower in round 4 | 2.30 s | 2.28 s |

Every fault evicted exactly its node. Round 4 had no violation in 120,919 operations, and 7 `EIO` on
evicted nodes. Round 3 had **one violation**: a read-back got the `ESTALE` of a moved directory. The
driving script had started the next recording on that mount before the read-back ended, which is the
documented cause. Round 4 left 15 s for each read-back instead of 8.

### All interfaces and mixes

Rounds 5 (commit f7f4af0) and 6 (bf6973a) used the same kind of machines and options, but a new store for
each fault, so that rank 0 is known to lead. Each had 15 s of load and one fault of 6 s. Every other rank
ran under `mayfly exec`, and at least two nodes read back each target, a returned victim among them. The
destroyed machine ran no workers. Times are those of the longest operation on another node.

Two workers of `posix` and one of `bulk` on each node:

| Round | Fault | Operations | Violations | `posix` | 1 MiB write |
|---|---|---|---|---|---|
| 5 | Follower: power loss, restart | 13,681 | 0 | 2.26 s | 1.93 s |
| 5 | Follower: partition, then power loss, restart | 12,661 | 0 | 2.13 s | 1.99 s |
| 5 | Follower: pause | 14,925 | 0 | 1.90 s | 1.76 s |
| 6 | Follower: two-way partition | 12,342 | 0 | 1.97 s | 1.82 s |
| 6 | Leader: power loss, restart | 12,274 | 0 | 2.19 s | 2.12 s |
| 5 | Leader: partition, then power loss, restart | 16,752 | 0 | 2.32 s | 2.24 s |
| 5 | Leader: pause | 14,734 | 0 | 2.26 s | 2.13 s |
| 5 | Leader: two-way partition | 16,295 | 0 | 2.32 s | 2.18 s |
| 5 | Leader: cannot send | 15,702 | 0 | 2.22 s | 1.98 s |
| 5 | Leader: cannot receive | 16,873 | 0 | 2.24 s | 2.16 s |
| 5 | Leader: destroyed, with the mixes below as well | 10,404 | 0 | 2.41 s | 2.15 s |

Two workers of `checkpoint` and one each of `locality`, `s3` and `imported`:

| Round | Fault | Operations | Violations | `checkpoint` | `locality` | `s3` | `imported` |
|---|---|---|---|---|---|---|---|
| 5 | Follower: partition, then power loss, restart | 20,820 | 0 | 1.76 s | 1.99 s | 2.22 s | 3.91 s |
| 6 | Follower: pause | 17,203 | 0 | 1.98 s | 1.82 s | 2.13 s | 3.70 s |
| 5 | Follower: two-way partition | 20,942 | 0 | 1.80 s | 1.88 s | 2.29 s | 3.53 s |
| 5 | Follower: cannot send | 19,839 | 0 | 2.07 s | 1.97 s | 2.68 s | 3.77 s |
| 5 | Leader: power loss, restart | 19,373 | 0 | 2.24 s | 2.12 s | 2.35 s | 3.75 s |
| 5 | Leader: pause | 21,062 | **1** | 2.12 s | 2.13 s | 2.34 s | 4.16 s |
| 6 | Leader: pause | 17,562 | 0 | 2.13 s | 2.04 s | 2.62 s | 4.18 s |
| 6 | Leader: two-way partition | 18,383 | 0 | 2.30 s | 2.79 s | 2.36 s | 3.18 s |
| 5 | Leader: cannot receive | 21,363 | 0 | 2.27 s | 2.24 s | 2.45 s | 3.77 s |
| 5 | Leader: destroyed, with the mixes above as well | 15,814 | 0 | 2.16 s | 2.40 s | 2.50 s | 4.74 s |

Every fault evicted exactly its node. None of the 349,004 operations returned wrong data, and the only
other errors were 16 `EIO` on evicted nodes. The highest peak RSS was 217 of 256 MiB.

- **The violation was an error on the paused node that the checker could not classify**, in a conditional
  S3 create that lost its race. Replaying the worker's seed showed a multipart upload. A completion that
  takes over 5 s has its error in the body of a 200 response, as documented; botocore drops that code, and
  the checker's client mapped only statuses. A local pause during a completion gave the same symptom, with
  `ServiceUnavailable` in the body. The original body was not logged, so its code is inferred. The client
  now reads the code, and any other than the three that it knew by status is still a violation. Round 6
  used that client, but had no such response. The first guess was an `EMLINK` from a repeated link.
- Operations of `imported` **exceed 3 s**. They read up to 9.6 MB through `--archive-bandwidth 50M`, which
  keeps the import of 715 MiB running across the fault. On one machine without a fault, one took 2.13 s.
- The machines share no archive. Each had its own copy, and a preloaded shim gave the copies one `ctime`.
  A temporary program began the import with the class that `mayfly run` uses.
- No teardown left a process, a mount or a file of its store. But three times a power loss brought back the
  disk directory of the *previous* store, whose `rmdir` was not yet synced. Its disk file has no name.

## Line rate

Sixteen machines of 8 cores, each limited to 300 Mbit/s in each direction, `--memory 16GiB --disk 0`,
a new store for each run:

```sh
mayfly-bench operations MOUNT --suites large,shared --processes 64 --large-size 4MiB \
  --shared-records 40 --coordinator HOST:PORT --group R --groups 16
```

The links carry 572 MiB/s in all. A written byte crosses them 30/16 times and a byte read 15/16 times,
so the rooflines are 305 MiB/s for writes and 610 MiB/s for reads.

### Raw TCP

A temporary program sent the same number of bytes from every machine to every other, timed to the last.

| Segments | Congestion control | MiB/s |
|---|---|---|
| MTU 60,000 | BBR | 268, 322, 307, 259 |
| MTU 60,000 | CUBIC; Reno | 446; 507 |
| MTU 60,000, `TCP_MAXSEG` 8,960 | BBR; CUBIC | 536; 520 |
| MTU 9,000 | BBR | 543, 527, 541 (92 to 95% of the line rate) |

With 60 KB segments, BBR retransmitted hundreds of segments on each sampled node and had retransmission
timeouts; with 9 KB segments it had no timeouts. At that large MTU **one of two benchmark runs evicted
a healthy node**, probably because its lease renewals were lost in the same queue. It rejoined after
0.6 s, but then received no data for the store's remaining life: a rejoined node gets copies only when
another fails. All figures below use MTU 9,000. Limiting `TCP_MAXSEG` in the daemon was not built: its
cost on IP over InfiniBand in connected mode, which has such an MTU, could not be measured.

### Results

Commit cc4d233, in MiB/s. **The target of 90% of the roofline is missed.**

| | Large write | Large read | Shared write | Shared read |
|---|---|---|---|---|
| `mayfly exec`, two runs | 227, 234 (74 to 77%) | 473, 450 (74 to 78%) | 261, 248 (81 to 86%) | 340, 360 |
| FUSE, one run | 213 (70%) | 410 (67%) | 114 (37%) | 322 |

Three runs of each were planned. The others were lost to errors in the driving script, which let some
machines stop their daemons while the rest still used the store.

### Options tried

One run each, in MiB/s, with temporary patches. None was adopted: each gain is near the variation
between runs, and smaller chunks slowed the shared file.

| Path | Change | Large write | Large read | Shared write |
|---|---|---|---|---|
| FUSE, 755271d | None (60 shared records) | 210 | 453 | 107 |
| FUSE, 75185e8 | Chunks of 1 MiB instead of 4 | 215 | 487 | 98 |
| FUSE, 75185e8 | Chunks of 256 KiB | 234 | 507 | 94 |
| FUSE, 75185e8 | Chunks of 256 KiB, CUBIC | 234 | 539 | 89 |
| FUSE, cc4d233 | `--large-size 12MiB` | 233 | 477 | 103 |
| Preload, cc4d233 | Chunks of 256 KiB | 225 | 477 | 209 |
| Preload, cc4d233 | Chunks of 1 MiB, one connection a channel instead of two | 231 | 514 | 237 |
| Preload, cc4d233 | `--large-size 12MiB` | 250 | 444 | 210 |

The first guess for the shared file was that 1,024 records fall into only 12 chunks and overload their
primaries. Smaller chunks did not help. Through FUSE a node completes a record every 7 ms, about the time
of one replicated write, which fits the kernel's exclusive inode lock for writes that extend a file.
The preload library avoids that lock.

In the large phases with the preload library, sampled interfaces ran at 32 to 36 MiB/s, the line rate,
until about the last quarter of the time. The loss is in that tail, where a few ranks remain. Some
connections had smoothed round trips of 0.7 to 1.6 s against a median below 0.1 s, and a rank cannot
pass a slow connection. Limiting each node's bytes in flight to a small multiple of the
bandwidth-delay product is the next option; it was only reasoned about.

## Bytes moved by slab reads

`mayfly-bench run --projections 128 --slab-reads 128 --checkpoint-size 100KB` under `mayfly exec`, on
the same 16 machines at commit cc4d233; one run each, one after the other on one store. Each machine
sampled its interface's transmit counter every 10 ms, so the figures include TCP and IP headers and
metadata. Moving the phase's boundaries by 50 ms changes a ratio by at most 0.06. The target is 1.5.

| Processes a node | Requested in `read-slabs` | Sent | Ratio |
|---|---|---|---|
| 8 | 786 MB | 989 MB | 1.26 |
| 64 | 6,291 MB | 7,669 MB | 1.22 |

## The line rate again, with local placement

Commit 4934f31, the same 16 machines at 300 Mbit/s and MTU 9,000, 64 preloaded processes on each. Raw all-to-all
TCP moved 537 and 548 MiB/s. MiB/s:

| Variant | Large write | Large read | Shared write | Shared read |
|---|---|---|---|---|
| Files of 4 MiB, 40 records, two runs | 401, 422 | 499, 505 | 200, 217 | 392, 383 |
| The same with CUBIC | 435 | 510 | 216 | 370 |
| The same with CUBIC and chunks of 512 KiB | 478 | 477 | 265 | 414 |
| 4 processes, files of 64 MiB | 372 | 393 | | |
| Files of 16 MiB, 80 records, three runs | 472-492 | 472-504 | 242-259 | 387-409 |

The interfaces' counters, sampled each second on two nodes, show 30 to 36 MiB/s of the possible 35.8 for most of
a large transfer, and then a tail of one to three seconds in which the slowest connections finish. The shared
file is uneven throughout: the records in flight cover 12 chunks, fewer than there are nodes. Small chunks fix
much of that, but slowed staging by 30 to 60% earlier, and multiply the shards that a delete must visit.

## Congestion control and the tail

The same setup, with files of 16 MiB and 80 records, so each node moves 1 GiB in a large phase of about 30 s.
The first four rows are from one set of machines and the last two from another. MiB/s:

| Variant | Large write | Large read | Shared write |
|---|---|---|---|
| BBR, before readahead kept its window (node-cache.md) | 485 | 518 | |
| BBR | 479 | 516 | |
| BBR, pools of 16 MiB instead of 64 (`--memory 4GiB`) | 398 | 482 | |
| CUBIC | 500 | 557 | |
| BBR, commit a4911f2 | 487 | 532 | 249 |
| CUBIC, commit a4911f2, three runs | 500-510 | 555-559 | 246-253 |

- My guess was that dropped readahead wasted the line. It did not, measurably, on these machines.
- Fewer bytes in flight, the option proposed above, lose: calls gather on the slowest connections and fill the pools.
  More of them gain nothing: with readahead borrowed from the store, 16 network namespaces read 541 to 551 MiB/s,
  against 539 and 548.
- In the second row's read phase, the nodes received a mean of 34 MiB/s of the possible 36.5 for 25 s. The rate
  then fell over the last 5 s. So about half of the loss is in the steady state and half in the tail. The start
  takes less than a second.
- A connection gets its share of the link whatever its backlog. One 1 MiB call took 17 to 28 s in every run.
  Serving a node's connections in the order of their requests was not built.
- CUBIC, the kernel's own default, reaches the target for reads; these machines default to BBR. The daemon does not
  select it (reasoned only): an unprivileged process may not be allowed to, and CUBIC is much slower under random loss.
- The shared file does not respond to any of this. Its records in flight still cover fewer chunks than there are nodes.

## Node death on 256 machines

`node-death` with the options of [performance.md](../docs/performance.md#node-death), one run each. The
consensus leader's machine was destroyed.

| Measurement | Commit `a8901a5` | Before writer-local placement | Target |
|---|---|---|---|
| Longest 1 MiB write on a survivor (before the fault) | 2.52 s (0.43 s) | 2.68 s (1.02 s) | 3 s |
| Writes during re-protection | 99% of 12,080 MiB/s | 98% of 5,565 MiB/s | 80% |
| Re-protection | 269 MB in 1.5 s | 481 MB in 3.0 s | |
| Survivors that sent, and that received | 128, 128 | 128, 128 | 100 |
| Highest peak RSS | 86.5% of `--memory` | 87.2% | 100% |
| Violations of the promises | 0 in 719,116 operations | 0 in 522,546 | 0 |

## The storms at commit bf6973a

One set of 256 machines. From the start, its tunnels to four machines were partly silent, on one of them to
most peers. They recovered over five minutes. The runs should have waited for that, or left out those machines.
No failed run was repeated.

- Three `bring-up` runs were ready after 0.65, 0.47 and 10.7 s, without an eviction, and the store of `create`
  after 20.9 s. The logs show no cause. The older code did not run on this network, so a regression is not
  excluded.
- In the first phase of `create`, the leader evicted the three nodes whose links were still failed, and no
  other. A process on the worst of them got `EIO` from `open`, which ended the run. So there are no request
  counts for this commit.
- `node-death` ran on the other 252 machines. Its `bulk` mix had no violation in 878,383 operations. Its
  `posix` mix had **three** in 92,948, and the `fill` mix was therefore not read back.

All three are moves of a directory to another parent that gave `EIO` after 60.0 to 60.1 s. Two ended 6 s before
the eviction, and so before the fault. The histories of the 251 workers show an overloaded rename lock:

| Directory moves | |
|---|---|
| Count | 1,681 |
| Completed a second, in four intervals of 10 s before the fault | 16 to 19 |
| In progress at the ends of those intervals | 194 to 212 |
| Median, 90th and 99th percentile | 6.2, 24.6 and 48.1 s |
| Longest other operation of the mix | 2.52 s, during the fault |

`LockRenames` refuses with `kConflict` while the lock is held, and the client retries after at most 100 ms. So
an old request has no better chance than a new one. With 200 waiters and 17 moves a second, a first-come,
first-served queue would bound the wait at about 12 s; random order gives the long tail that was measured. This
follows from the code and the histories, and no fix was tried. The lock did not change after `a8901a5`. The
time that the load runs before the fault was not controlled: here the mix ran for 97 s, and a run shorter
than `--io-timeout` can hardly show the error.

## Node death with the rename queue

Commit 8d3c8f6 [queues the moves](metadata-protocol.md#starvation-at-the-rename-lock). One `node-death` run
with the same options, on a new set of 256 machines with no failed link reported:

| Measurement | `bf6973a` | `8d3c8f6` |
|---|---|---|
| Load before the fault | About 83 s | At least 70 s; about 100 s, estimated |
| Violations in the `posix` mix | 3 in 92,948 operations | 0 in 83,131 |
| Violations in the `bulk` mix | 0 in 878,383 | 0 in 1,142,310 |
| Longest 1 MiB write on a survivor (before the fault) | 3.05 s (0.75 s) | 2.68 s (0.41 s) |
| Writes during re-protection | 98% of 10,616 MiB/s | 99% of 11,586 MiB/s |
| Re-protection, and the busiest sender's part | 258 MB in 2.5 s, 10.4 MB | 269 MB in 1.5 s, 8.8 MB |

The estimate scales the first run's duration by the `bulk` operations over the write rate. The commits differ
in no failover code, so the shorter stall is variation between runs.

**The rate and the percentiles of directory moves were not measured.** Copying the binaries to the machines
took over half of their allocation, which then ended during the read-back of the `fill` mix. The histories
were to be archived after that step, and were lost; they should have been archived as soon as the workers
stopped. The read-back had run for at least 25 s without a result, and its normal duration was never recorded.
`bring-up` and `create` did not run.

So the run shows that no move reached the timeout of 60 s, but not the margin. The `posix` mix completed 11%
fewer operations in what was probably a longer time. Its workers mostly wait for the rename lock, so the queue
may have lowered the rate of moves; these were also different machines.
