# Faulting the arena's pages in ahead of need

## Problem

With [pipelined writes](pipelined-writes.md), zeroing new pages was the largest cost of `write-intermediates`: 1.31 of about 9.5 processor seconds
apart from polling, all of it on I/O threads, while 14 of 32 cores were idle. That is 180 µs for each MiB, against 85 in a program with one thread.
Threads took half a huge page at a time, so my guess is that two often faulted in the same one, and each zeroed a page.

On a VM whose host has yet to back the memory, the first touch costs 2,800 µs for each MiB. The same phase then took 3.9 to 4.6 s instead of about 1.

## Options

| Option | Judgement |
|---|---|
| Populate the whole RAM tier at the start | Takes half of the machine's memory from a job that stores little |
| A thread with `SCHED_IDLE` | Beside busy workers it could hold the address space's lock for a long time, which would delay lease renewals |
| Touch pages that the arena may hand out meanwhile | Needs atomic writes or Linux 5.14, and hides the pages from the arena's accounts. A thread that ran just ahead of the arena [lost earlier](data-path.md) |
| **A thread takes new huge pages from the arena, touches them and frees them** | **Chosen.** A thread that finds no free page also takes a whole huge page |

The reserve grows with the arena, up to an eighth of the limit and 1 GiB, so it refills between a job's bursts. It ends at seven eighths of the limit, and
does not exist on a node below about 1.2 GiB. It moves work and removes little: a burst gains only as far as the reserve and the idle cores last. Once a
store has reached its peak, it reuses its pages and nothing changes.

## Measurements

`write-intermediates` with 256 projections, in turn, on a shared VM with a load of 45. The first run touched memory that the host had not backed.

| | Seconds |
|---|---|
| Without | 2.44, 0.96, 1.04, 0.72 |
| With | 0.81, 0.78, 0.54, 0.67 |

## On an idle VM

Three alternating runs of the main job at `5a1c083e` and at `41f536c9`, which has this and other changes, on a VM whose host was noisy:
writing the intermediates took 0.85, 1.05 and 1.66 s before, and 0.90, 1.32 and 1.01 s after. So **no gain was shown** there.

A direct comparison at `21eb340a`, with and without the thread in turn, on such a VM:

| Seconds | With | Without |
|---|---|---|
| `write-intermediates` | 0.92, 1.12, 0.84, 0.97, 1.35, 1.63 | 1.07, 1.18, 0.97, 0.89, 1.69, 1.58 |
| The whole job | 4.48, 4.38, 3.50, 3.75, 5.69, 5.95 | 4.52, 4.35, 3.74, 3.46, 6.35, 5.78 |

It wins four of six pairs in that phase and three in the whole job. Unless a quiet VM shows a gain, it should be removed.
