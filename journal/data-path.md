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

## What is still unexplained

Large writes stay near 3.3 GiB/s and reads near 8.5 GiB/s whatever the number of threads, with fewer
than half the cores busy on average. Both correspond to 6 to 7.5 GiB/s through loopback TCP. A written
byte is copied about six times and lands twice in freshly zeroed memory, while a raw TCP benchmark
reuses one cached buffer, so memory bandwidth is the first suspect. That is not established: there is
no profile from an idle machine yet.

Not built yet: forwarding to the backup while a write still arrives, reading from the local backup
copy, placing a new file's first copy on the writer's node, write-behind, and returning a small
file's data with its lookup.
