# The data path: threads, polling and what did not help

## Problem

The first complete version, through FUSE, ran the main job (8 nodes, 16 processes, 1,024 projections,
all in RAM) in 10.6 to 11.3 s and created 8,000 files a second. The preload library took that to
7.8 s and 22,000 to 29,000. The targets need about 49,000 creates a second, 6 GiB/s of writes and
12 GiB/s of reads.

All figures are from an otherwise idle 32-core VM, with the variants of one experiment run in turn,
three times each. The first run on a fresh VM was up to twice as slow, probably because its host
had yet to back the memory; ranges marked * leave that run out.

## Polling and threads

| Variant | Main job, s | Stat, k/s | Create, k/s | 1 MiB writes, MiB/s |
|---|---|---|---|---|
| 2 threads, sleeping | 7.7-9.2 | 41-54 | 22-29 | 2,920-3,103* |
| 2 threads, polling 100 µs | 7.3-7.7 | 64-105 | 32-36 | 2,953-3,115 |
| 4 threads, polling | 7.0-7.3 | 46-54 | 22-27 | 3,289-3,305 |

More threads helped large transfers and hurt small requests: 32 polling threads and 16 polling
clients do not fit on 32 cores. So the two kinds of work got separate threads and connections.

| Variant | Main job, s | Stat, k/s | Create, k/s | 1 MiB writes, MiB/s | Processor time of all operations, s |
|---|---|---|---|---|---|
| 2 polling, no bulk threads | 7.2-8.1 | | | | |
| 2 polling, 4 bulk | 6.9-7.4* | 73-92 | 30-31 | 3,159-3,425* | 191-207 |
| 1 polling, 4 bulk (chosen) | not run | 104-113 | 33-35 | 3,384-3,632 | 132-133 |

The bulk threads' own gain on the main job is within the spread. They stay because they allow a
single polling thread. The same change sends the records of an idle shard to its backup on the
metadata channel; that was not timed by itself.

## Changes that lost

| Change | With | Without | Commit, removed later |
|---|---|---|---|
| A thread that touches arena pages ahead of need | 7.7-9.2 s, 97-143 processor seconds | 7.8 s*, 84-85 | 7fbb7d3 |
| CUBIC in place of the machine's default, BBR | 6.9-7.4 s* | 7.4-7.6 s | 98dd6b0 |
| A cache of coroutine frames for each thread | 30-31 k creates/s | 30-33 | 4d584e1 |
| Chunks of 1 MiB in place of 4 MiB | 7.5-7.8 s | 6.9-7.4 s* | A constant |

The first was a wrong guess from a profile: on the busy development machine, zeroing new pages was a
third of all samples. Small chunks made the workers' writes about 5% faster and staging 30 to 60% slower.

## Where the time of large transfers goes

Large writes stayed near 3.3 GiB/s and reads near 8.5 GiB/s whatever the number of threads. My first
suspect was memory bandwidth. Profiles of the daemons (taken beside other work) point to processor time:

| | Processor time for each MiB | Largest parts |
|---|---|---|
| Hashed write | 4.0 ms | Waking and switching threads 24%, copies 13%, zeroing pages 12% |
| Write with [local placement](local-placement.md) | 2.6 ms | Waking and switching threads 33%, copies 12% |
| Read | 1.3-1.6 ms | `sendmsg` 29%, `recvmsg` 18%, the copy to the client 8%, checksums 6% |

The client adds its own copy and check: the same benchmark reads only 17 GiB/s from tmpfs. Writing into new
memory also costs: a second run on the same store, whose arena is then resident, wrote 5,564-5,938 MiB/s
against 4,128-4,469. A long job that deletes its intermediates sees the higher rate.

This kernel packs threads onto few virtual processors, which was my second suspect. Real-time scheduling,
as a diagnosis, gained 6% on writes and nothing on the chosen read path, so that is not the limit either.

## Second round

Each variant changes one thing, with local placement, three rounds on an idle VM. MiB/s.

| Variant | 1 MiB writes | 1 MiB reads |
|---|---|---|
| None | 3,645-4,204 | 5,337-7,103 |
| Pieces of 128 KiB in place of 256 | 2,967-3,202 | 6,081-6,533 |
| Pieces of 512 KiB (chosen: half the requests) | 3,868-4,251 | 5,827-7,500 |
| Pieces of 1 MiB | 3,678-4,068 | 6,104-6,408 |
| `SO_RCVLOWAT` up to the end of the frame | 3,835-4,227 | 6,290-7,109 |
| Reno | 3,805-4,290 | 5,410-6,913 |
| Bulk threads that poll for 30 µs | 3,971-4,094 | 6,016-7,201 |
| 2 bulk threads; 8 | 3,761-4,047; 4,067-4,106 | 5,820-6,816; 5,738-7,429 |
| Copying written data on the polling thread | 3,916-4,057 | 5,721-7,228 |
| Copying read data on a bulk thread | 3,950-4,147 | 5,982-6,226 |
| Readahead of 2 MiB in place of 8 | 4,111-4,338 | 5,748-7,173 |
| mimalloc | 4,082-4,234 | 6,352-7,464 |

Only the smallest pieces differ clearly. The pieces are how a large write is forwarded while it still arrives:
the first is on its way to the backup while the client copies the next. Forwarding within a frame was not built,
since a mutation would need its sequence number before its last byte is certain to come.

Sending with `vmsplice` would save a copy, and was only reasoned about. The kernel then refers to arena pages
until the peer has read them, and nothing tells the sender when that is. `MSG_ZEROCOPY` does tell, but copies
on loopback, so its gain could not be measured here.

| Variant | Create, k/s | Stat, k/s | Remove, k/s | Shared write, MiB/s | Shared read, MiB/s |
|---|---|---|---|---|---|
| A doorbell for each request | 30-35 | 100-135 | 36-42 | 830-1,057 | 2,294-2,703 |
| The daemon polls the rings | 32-38 | 129-134 | 40-43 | 826-981 | 2,333-2,620 |
| The same, clients poll 1 ms | 28-34 | 104-141 | 39-51 | 925-1,033 | 2,671-3,041 |
| The same, daemons poll 1 ms | 35-38 | 133-139 | 45-46 | 1,105-1,113 | 2,894-3,115 |
| The same, both poll 1 ms (chosen) | 36-37 | 142-143 | 44-56 | 994-1,171 | 3,011-3,790 |

Polling for 1 ms after every event made an idle daemon use 2.3% of a core, because of lease renewals. It now
polls only after requests (0.4%). It also stops for 50 ms when a yield shows that its core is busy. With a busy
loop on every core, small writes then took 1.2-1.6 ms against 1.1-2.5 ms (five runs each, on a loaded machine).

Returning a small file's data with its lookup took open, read and close from 35-58 to 69-96 k/s (in different runs).

## Small operations beside bulk traffic

Their p99 was 7 to 9 times the median, against a target of 5. My guess was the scheduler: 8 polling threads, 32 bulk
threads and 16 clients share 32 cores. `benchmarks.overheads` on an idle VM, variants in turn; each cell is the
median of three runs, as median and p99 in µs. The two tables are from different VMs.

| Variant | Create, write, close | Open, read, close |
|---|---|---|
| None | 1198, 7645 | 251, 2349 |
| A time slice of 100 µs for the polling thread (`sched_setattr`) | 1172, 7980 | 271, 2213 |
| The same, and `SCHED_BATCH` for bulk threads | 1144, 7951 | 245, 2295 |
| The first, and slices of 300 µs for bulk threads | 1093, 8343 | 227, 2230 |
| `SCHED_BATCH` and nice 19 for bulk threads | 1051, 7868 | 205, 2285 |
| No polling in daemons or clients | 1735, 6028 | 543, 2303 |

No scheduling parameter mattered. The tail was our own: the polling thread copied large reads into the clients'
buffers, 512 KiB at a time, and small requests queued behind those copies.

| Variant | Create, write, close | Open, read, close | 1 MiB reads, MiB/s | Stat, k/s | Main job, s |
|---|---|---|---|---|---|
| None | 1162, 8486 | 248, 2319 | 8,098*, 9,135, 9,286 | 143-156 | 3.39-3.40* |
| Large reads are copied on a bulk thread (chosen) | 1035, 3783 | 203, 1337 | 8,144-8,558 | 103-169 | 3.25-3.65 |
| Also, polling pauses after a yield of 200 µs instead of 1 ms | 1095, 4042 | 253, 1301 | 8,292-8,559 | 154-164 | 3.40-3.45 |
| The same after 50 µs | 1381, 4227 | 389, 1690 | 8,227-8,611 | 80-106 | 3.68-3.97 |

The starred read rate is the VM's first run. The hand-off costs large reads up to 10%, and halves both tails. Small
reads still miss the target, at 6.6. The last variant meets it, but only by a slower median, so it was not taken.
What remains of their tail was not traced.

## Creates

A create and its close are two replicated mutations, eight messages, and the daemon's one polling thread is
saturated by them: about 40% in socket calls, 40% in user code with no function above 1.5%. A second polling
thread did not help (33 k/s). The close could go only if a new file had no registered writer until its first
write, and stage-out would then take an open, empty file for a finished one. That was not built.
