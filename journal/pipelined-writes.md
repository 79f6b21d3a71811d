# Several pieces of a long write in flight

## Problem

The main job wrote its intermediates in 1.15 s, five times tmpfs's time. I expected copies to be the limit. But on an idle VM (32 virtual
cores of an AMD EPYC without AVX-512, 8 daemons, 16 processes, 512 projections) only 9 cores worked, and 5 more polled. Temporary timers
showed that each MiB passed through all stages alone:

| Stage of one piece of 1 MiB | µs |
|---|---|
| Waking a bulk thread, and entering the executor again | 250 |
| Copying into new blocks, with their zeroing and checksums | 450 |
| `sendmsg` | 390-490 |
| `recvmsg` on the backup, with zeroing | 430 |
| The rest of the round trip: wake-ups and queues | 600-800 |
| Raising the kernel's size | 60 |

Besides, 59% of the bytes went through FUSE, because they were in a descriptor's first write.

## Options

Seconds for that phase, three runs each, in turn. Each row adds to the previous one.

| Variant | Seconds |
|---|---|
| None | 1.14-1.18 |
| The first write through shared memory too | 1.11-1.16 |
| CUBIC in place of the machine's BBR | 0.97-1.04 |
| No polling in daemons or clients | 1.08-1.14 |
| 0, 1, 2 or 8 bulk threads in place of 4 | 0.97-1.08 |

So no setting helps a chain of waits. What kept one piece in flight is the rule that no stored piece follows a missing one.

| Design | Judgement |
|---|---|
| Copy the next piece early, and send it after the reply | Hides 0.7 of 2.3 ms, and no network latency |
| Store in any order, and publish only the prefix | A rebuilt size, and an extension after `ENOSPC`, would expose the later pieces |
| One mutation for each chunk | Needs buffers and pools of 4 MiB, and does not overlap the copies with the network |
| **A piece names its predecessor's request, and the primary refuses it unless that has a stored result** | **Chosen.** A shard commits in order, so the rule holds across failovers. A refused piece waits for the predecessor's reply and is sent again. The first piece of a chunk waits for that reply too, with its blocks ready |

A long first write no longer uses the kernel for its `IN_MODIFY`. A `fallocate` of one byte with `FALLOC_FL_KEEP_SIZE` follows it, which
raises the event without a message to another node. Writing the last byte through the kernel would cost a replicated round trip.

## Result

The phase took 0.95-1.01 s on another VM of that type, against 1.14-1.18. I had expected 0.5. A piece's latency rose almost in proportion to the
pieces in flight: a call of 3.3 MiB took 7.3 to 8.6 ms, and the processor time of its stages adds up to about 6 ms. Two runs each:

| Variant | Seconds |
|---|---|
| Four pieces of 512 KiB (chosen) | 0.95, 1.01 |
| Two of 1 MiB; eight of 256 KiB | 0.94, 0.98; 1.03, 0.96 |
| Eight of 512 KiB, in a buffer of 4 MiB | 1.02, 1.01 |
| The client copies with non-temporal stores; with a vector loop | 0.91, 0.97; 0.95, 0.93 |
| The daemon copies on a sleeping bulk thread; on the polling thread | 0.94, 1.00; 1.06, 1.04 |
| 8 bulk threads; 32 `malloc` arenas; polling for 100 µs | 0.91, 0.98; 0.99, 0.97; 0.97, 0.96 |
| CUBIC | 0.91, 0.92 |
| CUBIC, non-temporal stores and a sleeping bulk thread (one run) | 0.84 |

No thread was saturated, and 14 cores were idle. Yet runnable threads waited for a core for 15 to 24% of each phase (`/proc/pressure/cpu`). This kernel
has an option that packs threads onto few virtual processors, so the stages of one write probably run one after another on one core. That is an
inference: no run on another kernel has tested it. Pinning threads was not tried, since it would only serve this scheduler. The congestion
control stays the machine's, because its cost was measured only on loopback.

## The roofline

A written byte is copied four times: into the client's buffer, into a block, into the socket and out of it. The minimum is three, with
`process_vm_readv`, which by [its own cost](lent-reads.md) would save about 7% of the processor time. With one thread on each side, those four copies, the
checksum and two zeroings take about 0.7 ms for each MiB. The phase takes about 2.6 ms: 1.2 for that work on cold caches, 0.3 for wake-ups, and the
rest spread over TCP, the protocol and the benchmark, with no function above 5%.

Two daemons and 16 writers (`benchmarks.node_limit`, reused memory, one run each; raw TCP 23.2 GB/s). These calls are one piece each.

| Call | GB/s | Share of raw TCP | Daemon s/GB | µs for a call: in all; the copy; the backup's round trip |
|---|---|---|---|---|
| 1 MiB | 3.7-4.0 | 16-17% | 1.7 | 3,770; 280; 2,060 |
| 128 KiB | 1.5-1.7 | 6-7% | 7.4-8.2 | 1,250; 35; 550 |
| 16 KiB | 0.41-0.48 | 2% | 21-25 | 580; 3; 210 |

So hand-offs and the executor, not bytes, bound them. A write below 256 KiB is now copied on the thread that has received it: handing 128 KiB to a
bulk thread took 118 µs, and without that the rate was 1.77 GB/s.

`fio` opens its files with `O_RDWR`. For such a descriptor a page may be locked, so the kernel's size is raised on a further thread. That step and
the rest of the front end took 530, 190 and 150 µs of the three calls. Not built: raising the size only after the last piece of a long write.
