# The night that does not fit in RAM

## Problem

The nightly run stores six times its RAM, and a projected 730 s of it are SSD transfers. No benchmark had its proportions.

`python3 -m benchmarks.limited_disks` has them: each node gets a network namespace with a limited link, and ext4 on a loop device that a cgroup throttles. The images
are on tmpfs. All figures are from one VM of 32 cores **with a load average of 40 to 150**, so the limits were set low, and versions that are compared ran at the same time.
"Before" is commit `66544407`; "after" includes the other work of the same hour.

The model has three faults. A cgroup limits reads and writes separately, while an SSD shares its time; so the roofline adds them, and a phase that does both can beat it.
A throttled device has no latency until its quota is used, and then up to 100 ms. And nodes of a few hundred MiB have tiny pools: below 512 MiB they do not prefetch.

## The main job

`--memory-mib 256 --write-mib 40`, 4 nodes with 8 processes each. The first of three runs after the changes:

| Phase | s | Roofline, s | Disk bytes read for each byte | Written for each |
|---|---|---|---|---|
| `stage-in` | 26.06 | 25.84 (archive) | 0.12 | 1.91 |
| `read-projections` | 1.72 | 1.09 (link) | 0.13 | 0 |
| `read-slabs` | 1.91 | 0.35 (link) | 0.16 | 0.02 |
| `write-intermediates` | 16.88 | 17.36 | 0.07 | 1.65 |
| `read-intermediates` | 4.57 | 3.95 | 0.58 | 0.34 |
| Both checkpoints, written | 1.41 | 1.48 | 0.06 | 1.12 |
| Both checkpoints, read | 0.64 | 0.22 (link) | 0.02 | 0.50 |
| `write-results` | 2.71 | 2.81 | 0.06 | 1.05 |
| `stage-out` | 25.68 | 25.70 (archive) | 0.32 | 0.93 |

The reads of the write phases are the scrubber's; at 256 nodes it takes 1.3% of a disk.

| All but staging, three runs | Before | After |
|---|---|---|
| Seconds | 31.3, 32.2, 31.5 | 30.0, 29.7, 28.9 |
| As a multiple of the roofline | 1.11, 1.12, 1.12 | 1.09, 1.09, 1.08 |

**I expected much waste here, and there was little.** Of 6,166 MiB at the peak, about 820 fit in RAM and 1,654 can be written during the stage-in. So the workers must write 3,690 MiB, and
they write about 4,000, which includes what is written ahead at the end. Backups left RAM first already. What remains is the number of bytes itself: see "Compression".

With a daemon killed halfway through `write-intermediates` (one run each):

| Nodes | Without, s | Killed, s | More | Multiple of the survivors' roofline |
|---|---|---|---|---|
| 4 of 576 MiB, before | 13.2 | 20.2 | 53% | 1.01, counting all writes ahead |
| 16 of 128 MiB, without retention | 44.0 | 53.1 | 21% | 1.20, against 1.14 |

The target of 10% is missed at these sizes. At 16 nodes the roofline itself grows by 14%: one disk is gone, and the others restore its data. Both shares fall with the node count; more nodes were not measured.

## What each change gains

### A dirty limit that follows the data (kept)

A fixed quarter of the RAM stayed dirty. That was too much after an overflow, since the disk idles during a stage-in. It was too little for a job whose temporary files fit in RAM.
The limit now falls by what is evicted, and rises by what is deleted while clean.

| | Fixed | Adaptive |
|---|---|---|
| Disk bytes written for each byte during the stage-in | 1.76 | 1.91 |
| `write-intermediates`, s | 18.2, 17.7, 17.0 | 17.0, 17.1, 17.0 |
| All but staging, s | 32.7, 34.0, 32.6 | 30.1, 33.4, 32.2 |
| Write 3/4 of the RAM and delete it, the second time (unit test) | Over half is written | Nothing |

With the floor at one headroom, the write-ahead met the eviction at the same backup segment. I took such segments out of the spill order meanwhile. They returned at its cold end, where a
recent one hid all older backups, so primaries left RAM instead: `read-projections` read 0.48 disk bytes for each byte instead of 0.03. A floor of 1.5 headrooms avoids the meeting.

### Write-ahead and reads

The write-ahead pauses for 20 ms after a read starts. The scrubber reads every 25 ms once a disk holds 24 GB, so on a real node it would have stopped most of the write-ahead (reasoned, and shown in a unit test). Its reads no longer count.

Pausing for as long as any read is in flight (dropped; never committed) cut the writes during `read-intermediates` from 0.32-0.36 to 0.12-0.15 for each byte. The later phases wrote them instead,
and all but staging took 32.2, 34.9 and 34.4 s against 30.1, 33.4 and 32.2 s.

### Repeated reads return to RAM (kept)

A block that had left RAM never came back. `--workloads zipf --memory-mib 256 --data-factor 5 --write-mib 400 --read-factor 0.1`:

| | Seconds | Disk bytes for each byte |
|---|---|---|
| Before | 21.3, 35.1, 28.6 | 1.02, 1.23, 1.30 |
| After | 10.3, 15.9, 10.0 | 0.55, 0.54, 0.50 |
| One build, without and with this change alone | 21.1 and 9.4 | 1.02 and 0.55 |

Admission at the second read (reasoned about only) would cache a third of all blocks in a pass of unaligned slabs, since neighbours share a block. So a full tier asks for three. The counts take 20 bytes for each MiB of disk.
Blocks below 16 KiB are not cached.

### Both copies' disks (kept)

A primary with 1 MiB of reads in flight for each device refuses a large read, and the backup takes it if it has less. Otherwise the primary serves it after all, and the node's next seven reads do not ask.
Choosing at the client (reasoned about only) would read a backup's disk while the primary has the data in RAM.

| `--workloads large`, reading, s | Primary only | Both |
|---|---|---|
| Equal disks, 6 nodes with 2 processes or 1 | 9.85; 6.39 | 9.95; 6.39 |
| One of 4 disks at half speed, one build | 9.37 | 6.56 |
| The same, before and after | 8.58, 8.61, 7.59 | 6.24, 7.09, 7.18 |
| One of 6, nodes of 192 MiB | 9.51 | 8.50; 8.95 with a threshold of 4 MiB |

It gains nothing under even load. In some of the uneven runs the disks also moved copies, probably because the slow node was retired: idle throttled peers look infinitely fast.

### Unread data is retained (kept)

The benchmark's phases either read or write, but a real stage does both. Its output then evicts the oldest data, which is what it reads next. A model of one node of the nightly run, in GB read from the SSD:

| Eviction | Separate phases | Each stage reads and writes |
|---|---|---|
| Least recently used | 186 | 402 |
| Data that has been read goes first | 186 | 370 |
| That, and then the newest unread data | 186 | 186 |

The last rule alone would fill the RAM for good with checkpoints that nobody reads. So unread segments are retained only up to a limit of at most 3/4 of the RAM, which rises only while old data is being read. `--workloads pipeline --memory-mib 256 --write-mib 60`, one build:

| | Without | With |
|---|---|---|
| Disk bytes read for each byte | 0.44, 0.42, 0.45 | 0.28, 0.25, 0.29 |
| Written | 1.03, 1.04, 1.10 | 1.04, 1.02, 1.12 |
| The disks' time for both, s | 29.7, 29.7, 31.5 | 27.7, 26.8, 29.5 |
| Wall time, s | 23.8, 23.5, 27.2 | 24.0, 23.2, 27.3 |

**The wall time did not change,** because a cgroup lets the reads pass beside the writes for free. The gain of 7 to 10% needs a device that shares its time, and was not measured on one.

Reads of 1 MiB from the disk in `RetentionTest`, which has 121 MiB of RAM:

| Load | Without | With | With, less one rule |
|---|---|---|---|
| Two stages, 320 reads | 282 | 163 | |
| The same, and a quarter of the first stage's output is never read | 290 | 211 | |
| Then writes alone, and 240 reads of those | 133 | 133 | 216 if writes do not lower the limit |
| Then a hot set of 48 MiB beside the stream, 960 reads of it | 0 | **114** | 730 if early misses do not lower it |

The last row is the price: a hot set is displaced before the limit reacts. In the first row 790 MiB were written instead of 712, since the write-ahead cleaned retained blocks between the test's serial calls.

## Reads against the disk's rate

| Load | Share of the limit |
|---|---|
| Large files, 60 MiB/s a disk, three runs | 99% |
| Slabs from a store five times its RAM, 3 nodes of 576 MiB with 8 processes, 40 and 80 MiB/s a disk | 99% and 88% |
| The same with 2 nodes of 1 GiB, 32 processes, 160 MiB/s | 92% |
| The same with 3 nodes of 576 MiB, 32 processes, 80 MiB/s | 52% |
| Large files on the VM's own disk against fio's 1,150 to 1,940 MiB/s, counting only the data beyond `--memory` | 35 to 55% |

In the last row the load average was 100, and a similar run kept 0.8 reads in the device's queue, so processor time was the limit. It needs an idle machine.

Slabs cost 0.92 to 1.0 disk bytes for each byte, or about 1.2 for those that are not in RAM, and a disk read has 75 to 95 KiB, since the prefetcher merges neighbours. They cost **1.1 requests for each open, or 0.8 messages,** against a
target of 0.5. From RAM it is 0.85. A quarter of that suite has every rank in another file, where nothing can be merged. With 32 processes on 576 MiB it is 2.6: the predictor of such a node follows only 18.

| Option | Result |
|---|---|
| A block cache of 64 instead of 16 MiB on nodes of 1 GiB | 26.8 against 27.7 s, and 0.90 against 1.09 requests. Dropped |
| A lookup that reads the disk (reasoned about only) | Saves a round trip, but holds the file's latch and its batch while the disk is busy or hung |
| One `ReadData` for several ranges (not built) | Would join slabs that are not adjacent, but not help that quarter |

## Compression (measured, not built)

Ratios for independent blocks of 16 KiB. The real images are from scikit-image's data; none is a tomography projection, which I could not get. The synthetic ones are its `cell.png` as a transmission, with
10% gain variation and photon noise. "By plane" groups the bytes by their position modulo 4. "Range" stores 64 words as their minimum and just enough bits, with a float's sign rotated to the end; it is computed, not coded.

| Data | LZ4 | zstd 1 | LZ4 by plane | zstd 1 by plane | Range |
|---|---|---|---|---|---|
| Real: eight 8-bit photographs and micrographs | 1.24 | 1.52 | 1.19 | 1.44 | 1.06 |
| Real: the same as `float32` | 1.66 | 2.78 | 1.61 | 1.96 | 1.28 |
| Real: a `float32` disparity map | 1.04 | 1.26 | 1.55 | 1.70 | 1.17 |
| Synthetic `uint16`, 40,000 photons | 1.00 | 1.12 | 1.00 | 1.12 | 1.24 |
| The same, 2,000 photons | 1.02 | 1.46 | 1.55 | 1.74 | 1.81 |
| Normalized `float32`, 40,000 photons | 1.00 | 1.22 | 1.34 | 1.39 | 1.41 |
| The same with a third of air | 1.00 | 1.10 | 1.21 | 1.22 | 1.30 |
| Random bytes, like this benchmark's | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 |
| CPU s/GB to compress the synthetic data, without the grouping | 0.3-1.2 | 2.6-4.9 | 0.3-0.9 | 2.0-2.9 | |

It cannot shorten this benchmark, so it was not built. But it is the largest gain left for real data: 1.3 is a projected 170 s of the 730. zstd would take 5 cores at 2 GB/s, and the range coding compresses
noisy data as well with no library. A design that fits the store:

- A batch allocates a page for each block as today, packs the compressed blocks into the first of them outside the executor, and `finish_write` frees the rest. A flag in `DiskSlot` marks them.
- The store counts the larger of the raw and the occupied size, so that an overwrite and a re-protection still fit.
- The compactor must learn such slots, since random overwrites strand their pages, and so must the simulator's record of damaged sectors.

## Faults

The simulator passed 950 seeds over three builds. An independent checker of client histories passed three runs of 5 nodes beyond RAM with failed, frozen and corrupted disks, and one at 85% full with crashes. A fifth run
found a deadlock in the preload library's creates, which has nothing to do with disks and is fixed.

[Several SSDs](striped-disks.md) and [input that gives up its copies](evictable-input.md) have their own entries.
