# The roofline of one daemon

## Problem

Eight daemons on one machine share its cores, so their sum hid the limit of each. A real node has one daemon, 64
cores and 12.5 GB/s. `benchmarks.node_limit` loads two daemons, and [docs/performance.md](../docs/performance.md#one-node)
has its rates. This entry has the costs behind them. Nothing has been optimized yet.

## The benchmark

`fio` was chosen over a new `mayfly-bench` suite because each phase is then a process of its own, so that the daemons'
counters can be read around it. Its pattern has the offset, the writer and a random tag; a test shows that one wrong
byte fails the run. At `cd7a033` it gives 14-17% of raw TCP for calls of 1 MiB, 6% for 128 KiB and 2-3% for 16 KiB, and
64 processes on two daemons create 14,000 to 15,400 files a second (two runs).

## What line rate allows

At 12.5 GB/s a GB may hold a serial resource for 0.08 s. That is 84 us for a call of 1 MiB, 10 us for 128 KiB and 1.3 us
for 16 KiB.

## What a call costs

Both daemons together, with 16 preloaded writers, near commit `b948c7d`. A temporary build counted the entries into the
executor's mutex and read the thread's processor time around each. System calls are from `strace -c` in a further run.
The machine had a load of 35 to 50, and the clock reads add time, so **the times are upper bounds**; the counts are
more reliable. Ranges are of three runs, or two for the last two rows.

| Call | Mutex entries | Under the mutex, us | The same, s/GB | Sleeps | System calls | Of those: `futex`; `epoll_*`; socket |
|---|---|---|---|---|---|---|
| Write, 16 KiB | 4.3 | 76-87 | 4.6-5.3 | 1.6-1.8 | 25 | 8.7; 7.7; 5.5 |
| Write, 128 KiB | 4.7 | 171-193 | 1.3-1.5 | 5.3-5.8 | 32 | 11; 11; 7.6 |
| Write, 1 MiB | 11 | 535-702 | 0.51-0.67 | 14 | 77 | 26; 25; 16 |
| Read, 1 MiB, the reader's daemon of six | 18 | 201-221 | 0.19-0.21 | 5.3 | 46 | 27; 11; 6.8 |
| Create and close | 2.8 | 162 | | 1.8 | 15 | 4.5; 5.1; 4.3 |

The system calls exclude the instrumentation's clock reads. From the code, a preloaded write copies each byte four
times: into shared memory, from there into the arena, into the socket, and out of it on the backup.

## Conclusions

- For one daemon, half of those times is 3 to 4 times the budget at 1 MiB, and 30 times at 16 KiB. So partitioning alone
  needs many partitions for small calls, and the cost of a call has to fall too.
- Only a fifth of a large write's system calls move data. Two thirds are hand-offs between threads: the mutex, wake-ups
  and the re-arming of descriptors.
- Fresh memory costs 12-14% of the rate at 1 MiB, and less with smaller calls.

The curve over `--threads`, the run beside busy workers and the FUSE rates have not been measured yet.

## The cost of each byte in the main job

One `perf record` of the main job with 128 projections on 4 daemons of 2 GiB, which had freed no memory. The machine had a load of 140, so
only the shares are meaningful. They are of all samples; the daemons had 81%.

| Work of the I/O threads | Share |
|---|---|
| The kernel's copies from and to sockets and the FUSE device | 7.8% |
| Zeroing new pages of the arena, which already uses huge pages | 6.1% |
| `memmove` | 5.4% |
| CRC32C, in ISA-L's VPCLMULQDQ version | 2.6% |

So fusing the checksum with the copy could gain at most 2.6%. Populating the arena ahead of need would move the zeroing to another thread,
but not remove it. Neither was built. Bring-up, the start of the stage-in, the final stage-out and teardown took 0.41 of the 4.73 s,
of which bring-up had 0.30 s.
