# Several SSDs on one node

## Problem

A second `--disk-dir` silently replaced the first, so a node with two SSDs used one.

## Options

| Option | Verdict |
|---|---|
| An allocator and a health state for each disk | Not built. It would keep the other disks in use after a failure, but every user of `DiskSlot` and the retirement rules would change. A node with a failed disk is retired, and its data has a second copy |
| Concatenate the disks | The allocator fills the lowest pages first, so one disk would do all the work |
| **Stripes of 1 MiB behind the `Disk` interface** | Chosen. The store is unchanged, and a single disk has no further layer |

A period of up to 256 stripes gives each disk a share in proportion to its free space. Rounding down costs at most 0.4% of the sum for
each disk. Directories on one file system divide its space. A smaller disk gets less traffic, so unequal disks of equal speed do not
add their rates.

## Measurements

`python3 -m benchmarks.limited_disks --workloads large --nodes 2 --processes-per-node 4 --memory-mib 256 --write-mib 100 --disks ...`:
ext4 on loop devices that a cgroup limits to 100 MiB/s of writes and 150 of reads each. One run each, before the changes below, on a busy VM.

| Sizes of the disks | Write, s | Speed-up | Read, s | Speed-up |
|---|---|---|---|---|
| 1 | 13.48 | | 4.30 | |
| 1, 1 | 7.26 | 1.86 | 2.40 | 1.79 |
| 3, 1 | 10.21 | 1.32 | 3.27 | 1.31 |
| 1, 1, 1, 1 | 3.54 | 3.81 | 1.56 | 2.76 |

The speed-up of two equal disks after the changes, in three runs each:

| Limits of a disk, MiB/s | Write | Read |
|---|---|---|
| 60 for writes, 90 for reads | 1.84, 1.97, 1.95 | 1.27, 1.78, 1.67 |
| 120 and 60, with eight times the RAM | 1.75, 1.79, 1.77 | 1.92, 1.88, 1.98 |

Each direction passes 1.8 where its limit is 60 MiB/s. At higher limits the busy processors and the link count too, as does the fifth of the reads that come from RAM.
File systems of 48 and 160 MiB are filled to over 90% of
their summed free space with `--disk 95%`, and the loss of one of two disks followed by a crash loses nothing; both are tests. Physical SSDs have not been measured.

Striping equally until the smaller disk is full, as RAID 0 does (reasoned about only), would give unequal disks of equal speed their summed rate at first.
It would halve the rate of a large fast disk beside a small slow one, so the proportions stay.

## Faults of one device

The `Disk` interface hid the devices too well: [a healthy one hid the faults of another](bugs/core-striped-disk-hides-faulty-device.md). It now names the
device of an offset. The store also ends a transfer at a device's boundary, so that the parts run at once, and keeps 8 writes in flight for each device.
