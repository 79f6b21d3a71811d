# Names of predicted files on the read mount

## Problem

With the data prefetched, the first open of a file still sent a LOOKUP, which queued behind the daemon's prefetches. Two processes read a header and a slab of
512 files: `open` had a median of 80 to 170 µs in the first pass, and 10 µs in the second.

## Options

| Option | Verdict |
|---|---|
| A private thread opens each predicted name | Not built: as many requests as before, and two further wake-ups for each |
| A notification | FUSE has none that creates a name |
| **A private thread lists the root, and READDIRPLUS brings a batch** | Chosen. Each entry is a node as from a LOOKUP, with the same handle, recall and FORGET |

If a client's LOOKUP overtakes the batch, the name has two nodes. The kernel drops the older name, and forgets that node after its last use.

## Gains

On a VM with a load of 30 to 50, in three alternating runs.

| | Before | After |
|---|---|---|
| Median `open` of the first pass, µs | 124, 108, 79 | 13, 12, 13 |
| Mean of a slab, µs | 353, 381, 346 | 250, 250, 228 |
| Requests for 16,384 slabs of `mayfly-bench applications` | 3,897 LOOKUP | 932 LOOKUP, 771 READDIRPLUS |

The mean includes two changes that were not timed alone:

- First touches of the block table were a fifth of the daemons' samples. A background thread now populates it when the first client connects.
- A process that has a session anyway leaves 4 paths to the kernel instead of 32, since [moves](read-mount-opens.md#moves) have made shared descriptors right.

The rest of the mean is the reader catching up with a window that grows by one for four hits.

Of a cached slab's 48 µs (tmpfs: 22), the checks of path and `stat` buffers by `madvise` took 0.66 µs each. `rt_sigprocmask` with an invalid operation,
and `getcpu`, make the same checks in 0.18 µs.

| A cached file, µs, three alternating runs at a load of 110 | Before these changes and the moves | After | tmpfs |
|---|---|---|---|
| `open`, `pread` of 48 KB, `close` | 24, 20, 22 | 23, 22, 24 | 9, 16, 9 |
| tifffile's calls | 53, 44, 49 | 42, 45, 51 | 19, 30, 20 |
| `stat` | 4.4, 3.6, 4.1 | 2.9, 3.3, 2.6 | 1.9, 1.4, 1.2 |
| With `flock` | 119, 97, 112 | 123, 152, 124 | 12, 21, 10 |

So only `stat` shows the gain, and a locked file has become slower, since it is opened by its path. The rest of the profile is flat, apart from the copy (27%) and
`mnt_get_count` (6%). By the kernel's source, each release of a reference to a detached mount takes the global mount lock and sums a counter of every processor. That will cost more with 64 busy
processes on a large machine. Leaving the read mount attached below the main one would avoid it, and was not tried.

A whole reconstruction of 192 projections at a load of 100, in three alternating runs. "After" also has [the mapped slabs](mapping-readahead.md), and the changes of the write path and
the executor that were made at the same time.

| Seconds | Before | After |
|---|---|---|
| All phases | 4.27, 3.43, 2.67 | 3.30, 2.60, 2.05 |
| `read-slabs` | 0.71, 0.69, 0.58 | 0.43, 0.51, 0.28 |
| `map-slabs` | 1.11, 1.03, 0.89 | 1.20, 0.84, 0.70 |

The test of this failed in 5 of 68 runs beside other stores, with the open on the main mount. A change of the mount table during the library's read of it left that call to the kernel.
With up to eight reads it failed in none of 120.
