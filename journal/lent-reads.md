# Lending receive buffers to clients

## Problem

A remote byte was copied four times: into the socket, out of it, into the client's buffer, and into the application's. The main job's
`read-intermediates` (3.8 GB, the VM of [pipelined writes](pipelined-writes.md)) kept 20 cores busy for 0.52 s. Without polling, in processor
seconds:

| Work | Seconds |
|---|---|
| The daemon's copy into the client's buffer | 1.10 |
| The copy into the socket; out of it | 0.96; 0.83 |
| The client's copy | 0.95 |
| The benchmark's check of the bytes | 0.63 |
| Checksums | 0.40 |
| The client's check that its memory is writable, made twice | 0.38 |
| Everything else, mostly TCP and wake-ups | 3.4 |

A piece of 512 KiB spent 210 µs waiting for its data, 180 µs being copied by the daemon, and 630 µs in the queue of the bulk thread for that copy.

On real machines with 64 processes a node, most processes have a small buffer. Their reads were cut into pieces of 16 to 128 KiB, which the
daemon took for small reads.

## Options

µs for each MiB, from a program with one thread on each side, on that VM.

| Option | Result |
|---|---|
| `process_vm_writev` into the application's buffer | 460, against 200 for a copy. It would also write into a program that has called `execve` |
| `process_vm_readv`, for writes | 145, against 81 for a copy |
| `vmsplice` and `splice` in place of `sendmsg` | Sender and receiver: 132 and 210, against 166 and 153. No gain on loopback, and the pages must stay unchanged for an unknown time |
| The whole arena in shared memory | Not built: shared memory usually has no huge pages |
| **A small pool of shared pages, into which replies to large reads are received** | **Chosen** |

The reply to a client then lists offsets in the pool. Local, fragmented and missing blocks are copied into free pages, so a piece has 512 KiB whatever the
size of the client's buffer. If no page is free, the daemon uses that buffer, [if necessary in parts](repeated-fetches.md).

A loan keeps the read's credit, which bounds the loans in progress. A stopped client loses the credit after 100 ms, and keeps the pages. The
pool takes up to 1/128 of `--memory`, at most 256 MiB, and nothing on a node of up to 1 GiB. At first it began at 512 MiB. At 1 GiB, the pool and
the larger session buffers then took 8 MiB from the store, which refused writes at 85% of `--memory` (`test_fault_without_ssd_at_85_percent_of_the_memory`).

The client now copies 16 KiB at a time, for which glibc uses `rep movsb`. From a page to an address 16 bytes above a page, as `malloc` returns, that took 366 µs for
each MiB on this processor, against 81 in the other direction. So the client has its own loop.

## Result

On an idle VM, in turn, two runs each of the main job and one of `benchmarks.node_limit`.

| | `read-intermediates`, s | `read-projections`, s | One daemon reads other nodes' files in calls of 1 MiB, GB/s; daemon s/GB |
|---|---|---|---|
| Without loans | 0.53, 0.52 | 0.67, 0.70 | 4.75; 1.11 |
| Loans, with `memcpy` | 0.42, 0.47 | 0.61, 0.62 | |
| Loans, with the loop (chosen) | 0.42, 0.42 | 0.58, 0.58 | 6.21; 0.85 |

Pieces of 1 MiB, padding the frame's header to a cache line, and more connections changed nothing clearly. `read-intermediates` now keeps 23 cores
busy. Its three copies and the checksum are 3.5 of 8.7 processor seconds, and TCP needs the two in the kernel.

The checksums of a large read from the node's own copy ran on the polling thread, about 130 µs for each MiB. They now run on a bulk thread, for the reason
that [copies do](data-path.md#small-operations-beside-bulk-traffic). Two pairs of runs at a load of 110 showed no difference in the p99 of small reads (6.0 and 5.0 ms
without, 8.1 and 5.0 with), so the gain is unproven. That p99 is no longer comparable with its median, which prefetching has lowered to 28 µs.
