# Partitions: a daemon's client and server on two cores

## Problem

All protocol state of a daemon was behind one executor. A trial with four separate daemons for each host had
served reads and stats 3.3 to 3.7 times as fast as one.

A profile of two daemons with four I/O threads and 32 processes, on a busy machine, in µs of the executor for each operation:

| Load | Client | Server | `Endpoint` | Wake-ups and queues | `malloc` and `free`, anywhere |
|---|---|---|---|---|---|
| Write 4 KiB | 18 | 23 | 5 | 26 | Not counted |
| Create, stat and remove an empty file | 78 | 83 | 10 | 29 | Not counted |
| Write, read and remove a small file | 170 | 177 | 35 | 45 | About 160 |
| Read 16 KiB sequentially | 2.6 | 1.0 | 0.3 | 1.7 | Not counted |

## Options

Only the first was built. The bounds follow from that table.

| Option | Bound | State to split |
|---|---|---|
| **Client against server** | About 2 times | Little: the two already exchanged messages, also within a node |
| Server partitions by shard, beside one client | The same 2 times, since the client remains | Also `Tiers`, the spill queue, `SpaceLedger` and every batch that spans shards |
| Client partitions by file too | Grows with their number | Also `FileCache`, the mount's tables, retry slots and watermarks, and the cuts of checkpoints |
| Encoding and timers outside the executor | 1.1 times | None. Socket calls, copies and checksums were outside already |

A hot file is confined no more than before: its node's client and its shard's primary can now run at the same time.

## Design

**Membership locks both partitions.** The alternative was a copy of the view and the lease in each partition, fed by
messages. A late copy is safe for views and leases, but not for `is_sole_survivor`, which must end before the node votes. With the
lock, every execution equals an interleaving of callbacks in one thread, so no protocol rule changed. The simulator adds
only a random delay between client and server. A control callback waits for the running callback of each partition, and for no queue.

| From | To | How |
|---|---|---|
| Client | The store's space | `LocalSpace` locks the server. The two uses in a request's path read an estimate that is at most 1 ms old |
| Server | Other shards | `run_on` the client's `ShardClient`, so a node still has one sequence of serials and one watermark |
| Server | The import source | `run_on`, in both directions |
| Either | Membership | Reads are direct. Reports are posted; each names its epoch or copy |
| Network | A partition | Requests by message type, replies by the low bits of the call id, and probes by the type in their body |

- A post to an idle partition is run by the posting thread once it has left its own, so one process's call wakes no further thread.
- The state's mutex is separate from [ownership](executor-ownership.md). A lock by handing over the ownership would have waited for a whole
  batch and ended the home thread's loop.
- The timers, tasks, calls and store of a partition check their caller, in the daemon and in the simulator.

## Measurements

An idle VM with 32 cores. Thousand calls a second, as the median and range of three runs. Writes and stats are the sums of two daemons with 32
processes, and random reads of three with 24. The writes extend files that `fio` has opened with `O_RDWR`, so each also needs a private thread.

| I/O threads | Partitions | Write 4 KiB | Write 128 KiB | First stat | Remove | Read 16 KiB | One process, write 4 KiB |
|---|---|---|---|---|---|---|---|
| 1 | 1 | 19.9 (19.2-20.5) | 13.7 (13.5-14.0) | 47 (45-51) | 8 (7-8) | 53 (51-60) | 5.1 (4.6-6.3) |
| 2 | 1 | 23.5 (22.9-27.1) | 14.9 (13.9-15.3) | 67 (60-67) | 9 (8-9) | 68 (64-72) | 5.1 (5.0-5.4) |
| 2 | 3 | 22.5 (22.5-25.5) | 15.3 (14.9-15.4) | 76 (63-86) | 9 (8-9) | 69 (69-73) | 5.1 (4.4-5.9) |
| 4 | 1 | 28.8 (28.6-34.1) | 19.6 (18.3-21.5) | 87 (59-93) | 12 (10-13) | 117 (111-120) | 4.7 (4.1-5.0) |
| 4 | 3 | 34.2 (33.0-37.2) | 20.7 (19.1-23.8) | 102 (99-118) | 12 (12-13) | 112 (111-116) | 4.8 (4.3-4.9) |
| 8 | 1 | 31.3 (29.9-33.4) | 19.6 (19.0-20.1) | 70 (64-78) | 13 (12-14) | 81 (72-85) | 4.4 (4.3-4.9) |
| 8 | 3 | 37.0 (29.7-39.7) | 19.5 (15.6-20.3) | 100 (89-121) | 14 (13-16) | 71 (63-73) | 4.4 (3.8-4.6) |

**Partitions gain 1.2 times for small writes and 1.2 to 1.4 times for stats, not the 2 times of the bound.** They gain nothing for creates (5 to 6),
and lose 12% of the reads where 30 spinning threads and 24 processes share the 32 cores.

Wrong guess: that the executor limits these loads. In a later profile of the writes, the home threads ran protocol code for 19% and 31% of the time, and
the I/O threads were idle for half of theirs. Waking a thread costs its waker about 15 µs on this VM, and one process's write takes 200 µs.

## What the profile showed besides

The table above includes these two changes. They were timed together, with one partition and four I/O threads:

| | Write 4 KiB | Write 128 KiB | First stat | Read 16 KiB |
|---|---|---|---|---|
| Without | 21.4 (19.0-23.9) | 16.9 (16.2-17.7) | 64 (54-71) | 88 (85-98) |
| With | 28.8 (28.6-34.1) | 19.6 (18.3-21.5) | 87 (59-93) | 117 (111-120) |

- **Freed blocks pass between threads** (`SharedAllocationCache`). One thread allocates a frame or a callback and another frees it, so each
  `AllocationCache` only filled or only drained. glibc has no frame pointers, which had hidden these samples outside the executor. Stats and reads
  use no private thread, so their gain is this change's alone. The allocator's time in a write fell from 23-27 to 13-15 µs.
- **A private thread is woken outside the executor.** That call was 16 of the 72 µs of a write.

The mutexes of the store's heap and of the page arena now spin before they sleep. With 64 writers the server's home thread had slept on the first,
at 4.6 of its 31 µs for each write.

## What it costs

Three daemons with four I/O threads, on a machine with a load of about 100.

| | One partition | Three |
|---|---|---|
| An idle daemon: ms of processor time a second | 4.0, 4.3, 6.4 | 4.7, 4.8, 5.1 |
| Its sleeps a second; its descriptors | 60; 92 | 60; 98 |
| On four cores beside 8 busy processes: thousand writes of 16 KiB a second | 0.9, 1.2, 3.7 | 2.8, 3.7, 4.1 |
| The same beside 16, one run | 1.5 | 0.4 |
| Evictions in those runs | 0 | 0 |

A daemon with one I/O thread has one partition. Under that load it is also the faster one: two daemons stored 10,700 to 17,900 writes of 16 KiB a second
with one thread each, 9,500 to 10,700 with four threads, and 7,600 to 17,500 with four threads and partitions.

Each callback of membership stops both partitions. On the leader of a large store that is one stop for each renewal; its cost was not measured.

## Tests

Even seeds of the simulator have partitions. So did, once, the simulated unit tests of `replication`, `fs`, `metadata`, `ipc`, `s3` and `staging`. Four failed,
none for a wrong result: one reads the store from the client's executor, and three depend on the timing of their fixed seed.

## Tried and undecided

These were timed only under that load, where the runs of one variant differ by up to four times. None is in the code.

| Change | Result |
|---|---|
| Two private threads poll for 200 µs before they sleep | One process wrote 8,700 against 4,100 times 4 KiB a second, in a single run. No difference with 16 processes |
| A home thread leaves when it is busy for less than a quarter of 3 ms | No difference. It is meant for the reads that lost 12% |
| No home threads | No difference |
