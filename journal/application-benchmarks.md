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
