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
add their rates. The rate of two physical disks has not been measured.
