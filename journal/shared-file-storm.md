# Many processes that write one file

## Problem

In the main job each process writes 22 strided records of 47,008 bytes to one file, syncs and closes it. On 16 machines with 64
processes each and a round trip of 2 ms, that took 8 to 17 s, and 9 s with `MAYFLY_FAST_PATHS=always`. The same bytes in a file for
each process took 1.2 to 1.9 s. The nodes were idle.

The first guesses were the raising of the kernel's size, the order of extending writes, and retry slots or block merges on the hot chunk.
All were wrong. A program that timed each call, on 4 local nodes behind the relay of `benchmarks/comparison`, showed
that many writes never reached [shared memory](shared-memory-writes.md). Each of those holds the kernel's inode lock for two round trips.

| Cause | Such writes on a node | Change |
|---|---:|---|
| With `--memory 4G`, the first processes took most of the shared memory, and over half of 64 got a buffer of 32 KiB (computed) | About 700 | 72 processes are guaranteed equal buffers that take up to half of it, and it grows twice as fast up to 24 GiB: 256 KiB each at 4 GiB |
| A process's first four writes used the kernel, and so did a descriptor's first, for `IN_MODIFY` | 256 | A descriptor whose first write is not at offset 0 uses shared memory at once, and raises the event with `fallocate` |
| A write that exceeded a buffer of less than 1 MiB used the kernel | All of that size | On such a descriptor it is split into [chained pieces](pipelined-writes.md) |

The daemon knows whether a file has other writers, but asking costs an ioctl at each open. The offset is free, and a wrong guess costs
one connection for the process and one local request for the descriptor. Rank 0 still makes four writes through the kernel.

## Measurements

4 nodes of 1 GiB with 64 processes each, on a shared machine with a load average of 70 to 130 on 32 cores. Seconds for the whole step:

| Round trip and record | Before | With the larger buffers alone | With all three |
|---|---|---|---|
| 2 ms, 47,008 bytes, `MAYFLY_FAST_PATHS=always` | 6.9 | 2.2, 1.7 | |
| 2 ms, 47,008 bytes | 6.2, 3.6 | | 1.4 |
| The same with `O_RDWR` | 5.3, 3.2 | | 1.2; 1.5 with `lseek` and `write` |
| 8 ms, 4,700 bytes, which fit into every buffer; alternating runs | 6.6, 6.7, 6.4 | | 1.1, 1.1, 1.1 |

A file for each process took 2.1 to 2.2 s in both settings, of which the creates were about 1.7 s. The relay limits the first three rows.

`mayfly-bench run` with those 256 processes at 2 ms, in three alternating runs of commit 1dbfb76b and 5a1c083e, which has other changes too:

| Seconds | Before | After |
|---|---|---|
| `write-shared-checkpoint` | 8.0, 7.1, 8.0 | 1.1, 2.1, 1.2 |
| `write-checkpoints`, the same bytes in a file for each process | 1.4, 1.6, 1.3 | 1.1, 1.3, 0.8 |

## What remained

At 8 ms, 22 writes need 0.37 s. A store's first file took 1.0 to 1.2 s and later ones 0.6 to 0.8 s; that difference was not traced.

**A wrong guess:** after each `fsync` the node's next writes wait for a new announcement. Omitting it while another write is
unsynced changed nothing (1.0, 1.1, 1.0 s before; 1.2, 1.0, 1.0 s after), and was not committed.

**Opens with `O_RDWR`** stalled a node for about 1 s in 3 of 6 runs. That looked like the timeout of a forced reply, but a log showed
none. Each open found the kernel's size above its own attributes, because earlier ranks were already writing, and asked the primary
under the update lock, for which the writes waited. Opens that are queued for that lock now share one request: 0.8 to 1.0 s in 6 of 6
runs, against 0.7 to 1.6 s.

## A shared log

Each process opens a log, appends 80 bytes and closes it. Appends take turns, so the closes arrived one at a time, and each got a
[round](sync-rounds.md) of its own that raised the size on every mount.

[Mounts that only write the file are now omitted](round-trips-of-mutations.md), which helps neither under Yama nor with `O_RDWR` or
readers. So a round that would call four mounts or more first waits for the appends that are queued at the primary. No promise changes.
A close can wait for two passes of that queue, while its own append has waited for one.

The table shows this change alone, before any mount was omitted. All requests, counted by a temporary log in `Endpoint::serve_frame`, with 4 processes on each node; one run each:

| Each process | Before, 8 and 32 nodes | Growth | After | Growth | Seconds on 32 nodes |
|---|---|---:|---|---:|---|
| Opens, appends and closes | 462, 4,172 | 9.0 | 369, 1,543 | 4.2 | 1.7, then 1.5 |
| Does so three times | 1,456, 12,738 | 8.7 | 1,083, 4,312 | 4.0 | 4.0, then 3.5 |
| Also calls `fsync` | 479, 3,762 | 7.9 | 476, 1,744 | 3.7 | 1.6, then 1.3 |

Nodes that wait for each other's close before they extend the file still cost a round each.
