# The RAM and SSD tiers

## Problem

A node stores about three times its RAM, so the SSD is a main path. Replication needs mutations
that are synchronous and cannot fail, and they run under the executor's one mutex.

All figures come from one 32-core VM with ext4 on a virtual disk, **while it was busy with builds**
(load average 3 to 10 where noted), and from a throwaway driver that calls the store directly.

## The index

| Option | Cost | Status |
|---|---|---|
| One B-tree entry for each block | 64 insertions for each MiB; 32 bytes a block, twice that in half-full nodes; a separate eviction list | reasoned about only |
| A fixed table of 64 blocks for each MiB | 2 KiB for a 100-byte file; a partial overwrite must read the old block | reasoned about only |
| **A tree of 1 MiB segments, each a sorted array of extents** | below | built |

The segment is also the unit of eviction, which keeps a file's neighboring blocks together on disk.

| 4,000 MiB over 128 shard copies, 7 runs | |
|---|---|
| Index for each 16 KiB block | 33.8 bytes, and 4.6 reserved for the disk's page table |
| The same for a full 2 TB disk (projected) | 4.7 GB, 1.2% of 384 GB |
| `write_blocks`, 1 MiB | 7.8 to 25 us, median 11 |
| `read_blocks`, a random MiB in RAM | 3.3 to 4.7 us |
| `erase_range`, for each MiB | 1.6 to 3.3 us |

I expected writes to cost what reads do. The driver writes to a new segment each time, just after
copying a MiB into new memory, so cold caches and heap page faults are the likely cause; I did not
separate them.

Runs of small adjacent extents are merged by a background task, which verifies, copies and
checksums outside the mutex, and installs the result only if the run has not changed. Merging inside
`write_blocks` (reasoned about only) would checksum under the mutex, and could not merge with
extents on disk. Holes are never filled, so a segment written with thousands of tiny gaps keeps a
long array, and each insertion moves part of it.

The array first grew by four extents at any size, which made even ascending writes quadratic. Above
256 extents it now has up to an eighth to spare, which is always charged so that a write's space stays
predictable. Overwrites replace extents in place. CPU seconds for 70,000 one-byte fragments in one
segment, over three concurrent runs of each version on a busy machine:

| Order | Before | After |
|---|---|---|
| Ascending | 9.6 to 12.3 | 0.21 to 0.32 |
| Overwrite | 6.9 to 7.3 | 0.36 to 0.51 |
| Random | 3.3 to 4.1 | 1.8 |

Insertions in the middle are still quadratic within a segment. An array for each block would bound
them, and was not built.

## Disk space

Allocating 4 KiB sectors (reasoned about only) fails after deletes: the free space is large, but no
run of it holds a 16 KiB block. The disk is therefore divided into 16 KiB pages with reference
counts. A full block takes any one page. Smaller blocks are packed without gaps and may continue in
any second page; without that, a 9,000-byte file would take a whole page. Reads hold references,
which keeps their pages from being reused.

There is no compaction. A packed page counts as used until its last block is erased, so deleting
every second small file frees little disk space. The worst case is two pages for a surviving block.

A write that fails four times in 111 ms reduces the capacity. The capacity returns only after a
probe has rewritten the failed pages. Restoring it on a timer (reasoned about only) would admit data
that has nowhere to go.

Spilling backup copies strictly first (reasoned about only) has a flaw: in the steady state the only
backup data in RAM is what has just arrived, so a growing log would reach the disk 100 bytes at a
time. A backup segment is passed over until a sixteenth of RAM has been written after it.

## Threads or Linux AIO

fio, direct I/O, one 1 GiB file, three alternating runs, MiB/s:

| | libaio | Threads |
|---|---|---|
| 1 MiB writes into holes, depth 8 | 1309, 1181, 1028 | 1238, 1002, 1149 |
| The same after `fallocate` | 1320, 1123, 1111 | 1258, 1243, 920 |
| Overwrites | 1535, 1610, 1478 | 1188, 1332, 968 |
| Random 48 KiB reads, depth 16 | 1311, 1282, 1195 | 1116, 1138, 1049 |

AIO is 13 to 17% faster on reads and 21 to 53% on overwrites. But `io_submit` took 141 to 237 us on
average for a write, and up to 8 ms, so it would need a thread of its own too. It is synchronous
without direct I/O, and 1,000 daemons on one machine share `aio-max-nr`. I chose up to 32 threads,
started on demand. `fallocate` gained nothing here, so the file just grows. Both choices should be
measured again on a real NVMe device, where the inode lock of extending writes may matter.

The whole store (256 MiB of RAM, 2 GiB written, with copies and checksums) against fio with libaio,
three alternating runs:

| | Store | fio |
|---|---|---|
| Write to a new file, MiB/s | 810, 1034, 1101 | 831, 956, 840 |
| Random 1 MiB reads, depth 16, MiB/s | 1210, 1409, 1272 | 923, 1021, 1052 |
| Random 48,000-byte reads (fio: 64 KiB), depth 32, k/s | 13.8, 16.4, 16.2 | 14.7, 14.0, 18.7 |

The store is not faster than its disk. The virtual disk's speed drifts, and the driver may read a
block twice where fio does not, so the table shows only that the store is not the limit here.

## The main job at three times RAM

The job writes about 10 GB to the disk. A trace of the device showed it idle until RAM was full, and
saturated from then on. Seconds on a **quiet** VM, as median (range):

| Change | Runs | Launch to teardown | `write-intermediates` | `read-intermediates` |
|---|---|---|---|---|
| None | 6 | 8.42 (7.72-9.52) | 2.49-3.53 | 0.77-1.01 |
| Write blocks ahead of need, and keep them in RAM | 6 | 8.22 (7.58-9.11) | 2.02-2.45 | 0.91-1.33 |
| Also `fallocate` 256 MiB at a time | 3 | 7.27 (6.89-7.63) | 1.67-1.94 | 0.99-1.06 |

By itself, write-ahead gains less in all than the spread of the runs. A burst now takes the RAM of
clean primary blocks rather than wait for backups to be written, and the reads were slower. Spilling
backups early without keeping them (reasoned about only) would slow a job that fits in RAM.

The gain of `fallocate` contradicts the fio figures above, and a second trial with fio showed none
either. That trial wrote into a file that already had its size. The store extends its file, which
takes the inode's lock; I did not confirm that as the cause.

Two first versions failed the store's tests: one dropped clean blocks that had just been read, and
one wrote ahead while writers waited, which cut the mean write to 600 KB.

Against fio (`python3 -m benchmarks.ssd_tier`, three alternating runs each, quiet VM), 2 nodes of 1 GiB
wrote at 100 to 118% and read at 41 to 48%. I blamed write-ahead, and made it pause after a read. That
has no measured gain: 8 nodes of 256 MiB then read at 31 to 47%. Random access does not explain it,
since fio's random reads reach 76 to 92% of its sequential ones. The cause is open. The pools allow
only 8 to 16 MiB in flight here, against fio's 224 MiB. One busy run before both changes read at 136%
of fio, and one after them at 63%, so a regression is possible too.

The device's counters later showed a queue depth of 6.5 during such reads, against fio's 192, and a node
of 512 MiB or less had no memory for readahead at all. A node with a disk now gives 1/64 of its store each to
readahead and replies. On a busy machine, in three alternating runs, `read-intermediates` at three times RAM
then took 0.60-0.76 s instead of 0.86-1.63 s. The whole job's 8.3-9.1 s against 8.6-10.0 s is within the spread.
A node of 512 MiB could then no longer fill 85% of its memory, which a fault test requires, so the pools now
grow only above that size, as the block cache does.

## Lending RAM to reads

Fixed pools trade capacity against queue depth, and a small node has neither to spare. But spilling keeps a
sixteenth of the RAM tier free for bursts of writes, and that is idle during reads. Readahead and replies may now
borrow half of it each, once their own pools are used up. Writers wait for spilling rather than fill lent RAM. A
store whose disk is nearly full lends nothing, since its admitted data needs all RAM. The enlarged pools are gone.

The same commit lets a backup refuse a read before it waits for reply memory, and ends readahead pieces at
multiples of 1 MiB, where segments end. Three alternating rounds on an idle VM, in their order:

| | Enlarged pools | Loans |
|---|---|---|
| fio's sequential reads, MiB/s | 1981, 2319, 2215 | 2337, 2446, 2346 |
| Reads, 8 nodes of 256 MiB | 1356, 1429, 941 | 2490, 1823, 2267 |
| Reads, 2 nodes of 1 GiB | 2239, 2193, 1946 | 2431, 2392, 2507 |
| `main-job-3x`, s | 5.84, 6.72, 7.18 | 5.77, 5.72, 6.85 |
| `main-job`, s | 7.10 (the VM's first), 3.77, 4.05 | 3.43, 3.39, 3.78 |

The gains of the two jobs are within the spread. Parts of the change, with 2 nodes of 256 MiB on each of six
VMs of 8 cores, where processor time probably limits the rate; the median of the six, in MiB/s:

| Variant | Reads |
|---|---|
| Before (two runs on each) | 883 |
| Loans, with unaligned pieces | 1088 |
| Loans, with aligned pieces (chosen) | 1194 |
| Loans of twice the size | 1265 |
| The same, and spilling frees RAM beyond the loans | 1332 |

With 8 nodes on 32 busy cores the last variant read 2535 MiB/s and the chosen one 2540, so the loans stay within the
free RAM. The early refusal was not timed by itself.

A first version dropped a borrowed fetch 2 s after it had arrived. On links of 300 Mbit/s a reader waits longer than
that for an earlier fetch, and 16 nodes then read 387 and 462 MiB/s instead of 539 and 548. Only idle fetches
expire now (node-cache.md), which gave 541 to 551.

Stores without a disk do not lend (reasoned only): their writers cannot wait for spilling, so a loan could take the
daemon over `--memory`.

## Can the tests fail?

| Rule removed | Failing tests |
|---|---|
| A read holds references to its disk pages | 24 |
| A merge checks that its run is unchanged | 24 |
| A merge verifies its inputs | 1 |
