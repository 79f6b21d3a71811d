# Benchmarks of what applications call

## Problem

`main-job` reads a slab with `open`, `pread` and `close`, in ascending order. tifffile adds an `lstat` for each path component, a header read
and often a mapping; h5py adds `flock`. On such a reconstruction a7073a0 was no faster than MooseFS, which `main-job` did not show.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Replay the calls, or run the libraries | Both. The replay shows the file system's cost, and the libraries show what is left of it | Only the libraries: Python's own time hides a gain |
| Vary names and orders | Within each run, over four scans | By seed alone: the median would mix different workloads |
| Caches between suites | Each suite has its own files, and the comparison gives it a new store | One input: only the first suite would open a file for the first time |
| Delay | A TUN device and four relaying processes, with packets of 64 KiB | netem, the first attempt: the test machine's kernel lacks it. vde's wirefilter (not tried) needs a link for each host |

## Limits

- The ranks write the input, since the peers have no stage-in. Staged input is measured only by `main-job`.
- The relay copies each packet twice, and its own bandwidth was not measured. Compare systems only at the same delay.

## Figures at a7073a0

`benchmarks.comparison --workloads applications --projections 512`, on a VM of 32 cores: seconds in three alternating rounds. The VM's host was busy,
above all in the first round, so only large differences count. The middle column has the direct descriptors and the sync rounds (f5fae7c).

| Row | a7073a0 | f5fae7c | MooseFS | tmpfs |
|---|---|---|---|---|
| reconstruction | 15.5, 10.8, 10.3 | 16.8, 10.7, 11.3 | 18.6, 14.3, 15.3 | 0.67, 0.64, 0.54 |
| read-slabs | 5.21, 2.37, 2.12 | 1.89, 2.68, 2.81 | 3.54, 3.34, 3.49 | 0.06, 0.07, 0.06 |
| read-same-rows | 1.62, 1.48, 1.09 | 0.96, 1.43, 1.63 | 1.45, 1.11, 1.12 | 0.03, 0.02, 0.04 |
| map-slabs | 5.73, 4.98, 5.08 | 11.9, 4.72, 4.70 | 7.45, 5.35, 5.28 | 0.14, 0.12, 0.11 |
| map-slabs-rdwr | 6.95, 10.6, 7.51 | 21.9, 6.97, 7.51 | 6.29, 3.99, 4.63 | 0.10, 0.10, 0.09 |
| read-slabs-zipf | 2.16, 2.86, 1.86 | 4.04, 2.12, 3.72 | 3.81, 2.44, 2.57 | 0.05, 0.05, 0.05 |
| read-hdf5-slabs | 0.22, 0.22, 0.24 | 0.23, 0.25, 0.38 | 1.11, 1.15, 1.10 | 0.06, 0.05, 0.05 |
| write-tree | 2.53, 2.59, 2.33 | 2.52, 2.52, 3.15 | 4.98, 3.89, 3.79 | 0.02, 0.02, 0.02 |
| walk-tree | 0.74, 0.66, 0.67 | 0.83, 0.72, 1.20 | 0.17, 0.13, 0.14 | 0.01, 0.01, 0.01 |
| read-small-files | 1.74, 1.52, 1.56 | 2.55, 1.63, 2.12 | 1.83, 1.38, 1.35 | 0.02, 0.01, 0.01 |
| tifffile | 1.94, 3.54, 2.20 | 3.03, 1.87, 1.85 | 5.62, 2.67, 2.32 | 0.39, 0.29, 0.28 |
| numpy.memmap | 2.62, 4.51, 3.21 | 6.99, 2.45, 2.46 | 1.53, 1.63, 1.36 | 0.11, 0.08, 0.07 |
| h5py | 0.61, 0.77, 0.67 | 0.76, 0.58, 0.55 | 0.86, 0.93, 0.86 | 0.14, 0.10, 0.11 |
| zarr | 2.11, 4.38, 2.36 | 2.71, 1.79, 1.86 | 2.76, 2.51, 2.14 | 0.51, 0.32, 0.34 |

The worst gaps to MooseFS are the tree walk (5 times) and mappings with `O_RDWR` (1.6 to 2 times).
