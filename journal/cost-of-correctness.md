# What the fixes of wrong answers cost

The main job was 1-5% slower than at `cd7a033`, until [a stall of its stage-out](#a-stall-of-the-stage-out) was removed. The create storm with `makedirs`
has lost nothing. Plain creates are 8-15% slower, in steps of at most 6%. One fix was expensive, for one pattern:
processes of one node that overwrite one file without the preload library.

## Method

An otherwise idle VM with 32 cores of an AMD EPYC, the archive on tmpfs, one `mayfly-bench` for all builds. Each
round ran all builds in random order, each on a new store. Cells are the median (min-max).

```sh
store="mayfly run --launcher local --nodes 8 --memory 4G --disk 0"
time $store --stage-in $archive/raw /raw --stage-out /results $archive/results -- mayfly-bench run --seed 7
$store -- mayfly-bench operations --suites empty,makedirs
$store -- env -u LD_PRELOAD mayfly-bench operations --suites empty --empty-files 1000
```

## Along the history

Eight rounds. Each row includes the rows above it. The rows from `eaec69e` to `e13d76f` were built without the
announcement timer of `4ce9cd7`, which would hide the other costs; the last row has the queue that replaced it.

| Up to | Adds | Main job, s | Create, k/s | With `makedirs`, k/s | Create through FUSE, k/s |
|---|---|---|---|---|---|
| `cd7a033` | | 3.39 (3.34-3.61) | 34.2 (31.6-38.0) | 33.4 (27.3-42.6) | 17.6 (16.2-18.2) |
| `eaec69e` | The preload library's changes; sync tracking | 3.42 (3.34-3.62) | 34.2 (29.6-43.1) | 31.7 (28.6-36.3) | 17.5 (15.7-18.7) |
| `1015b7d` | Directory times, hard links, FIFOs | 3.37 (3.30-3.60) | 33.1 (30.2-34.5) | 35.3 (30.1-38.6) | 17.8 (15.7-18.1) |
| `ff350f8` | The kernel's size, page refresh, shared-memory files | 3.39 (3.33-3.58) | 32.3 (28.3-36.6) | 36.7 (30.5-42.3) | 17.9 (15.9-18.3) |
| `29eca16` | Growing files, allocation, damaged files | 3.50 (3.34-3.62) | 31.8 (28.9-34.8) | 38.1 (32.4-42.4) | 17.4 (15.0-19.0) |
| `96a3991` | `fallocate` and `link` in the mount; the search for damaged files | 3.49 (3.39-3.58) | 31.7 (28.2-35.6) | 34.6 (30.0-41.2) | 17.5 (14.8-18.6) |
| `c8d2748` | Final directory times, older kernels; recoverable precopies | 3.40 (3.34-3.77) | 31.2 (27.8-35.5) | 32.4 (27.3-37.8) | 17.2 (14.5-18.4) |
| `7d05fcf` | Appends after unflushed writes; killed writers, disk faults | 3.39 (3.34-3.81) | 30.3 (28.4-32.5) | 34.3 (28.6-37.9) | 16.1 (14.6-16.5) |
| `e13d76f` | The padding of cached pages; degraded links | 3.56 (3.35-3.80) | 29.8 (28.0-32.8) | 34.3 (29.1-39.5) | 15.8 (14.9-17.3) |
| `ccdccaf`, with `5dc380d` and `873c89a` | `EDEADLK`, `seekdir`, no parallel direct writes; lock fences, assertions, the store's heap | 3.55 (3.37-3.88) | 29.2 (26.8-33.1) | 35.0 (28.7-38.2) | 15.6 (13.8-16.8) |

- Fixes in one row came in one commit or in neighbouring ones, and were not separated. The ranges of
  neighbouring rows overlap, so only the trend of the plain creates is significant.
- The main job's times cluster at 3.4 and 3.6 s in every build, so a median jumps. Relative to the median of its
  round, the last row is 2% above the first.
- The step through FUSE at `7d05fcf` has a known cause: each flush of a written handle reads `/proc` to tell a
  killed writer from a close. It was not switched off for a measurement.
- Storing `atime` came later and was not measured. Unless it is set, it adds one byte to an encoded inode.

## A stall of the stage-out

The totals hid it, and the summary's phases showed it: COMMAND took the same time as at `cd7a033`, but in 5 of 18 runs
the stage-out took 0.36-0.46 s instead of at most 0.19 s.

| Step | Stage-outs of over 0.3 s | Main job, new over old |
|---|---|---|
| Before | 5 of 18 | 1.07 |
| Wrong guess: operations that were waiting when COMMAND ended kept the background limit. They are now promoted, which gained nothing here | 8 of 20 | 1.05 |
| The drain no longer sleeps after a pass during which COMMAND has ended | 0 of 18 | 0.97 |

All ratios are within the old build's range. `strace` of `mayfly run` showed that the time went into the drain's end. The
sleep is the delay between passes, which grows with nodes and files up to 15 s: in the real run it could have taken half of
`KillWait`. Bring-up still takes 30 ms more than at `cd7a033`, for a reason that was not examined.

## Parallel direct writes

Six rounds on a noisy host. Eight processes of one node, without the preload library, overwrite interleaved records
of one file that already has its size.

| | `cd7a033` | `7046751`, before | `6d17046`, after |
|---|---|---|---|
| Records of 1 MiB, MiB/s | 1473 (1152-1740) | 1413 (1081-1634) | 430 (347-545) |
| Records of 47,008 bytes, MiB/s | 389 (373-455) | 386 (339-452) | 151 (101-179) |
| The main job through FUSE, s | 6.54 (5.03-8.99) | 6.30 (5.13-8.00) | 5.37 (5.03-7.58) |

The main job has two processes on a node, and its shared file grows, which always took the inode lock.
`552e72f` has since restored the parallel writes for a file that its node does not read; that was not measured here.

## The slowdown of plain creates

This continues `create-rate.md`. A first pass over the history put the whole loss at `4ce9cd7`: 30.5k/s before it,
and 24-27k/s in every later build. Twelve rounds on another VM then gave:

| Build | Create, k/s | Through FUSE, k/s | Main job, s |
|---|---|---|---|
| `cd7a033` | 31.6 (28.3-35.7) | 16.2 (14.8-17.9) | 3.65 (3.42-4.78) |
| `4ce9cd7` without its timer | 31.2 (29.5-37.2) | | |
| `e5e4280`, with rounded timers | 27.5 (25.5-32.1) | 13.7 (10.5-15.2) | 3.82 (3.41-4.09) |
| That with a queue, and no periodic search for damaged files | 28.3 (26.6-35.2) | 14.3 (13.7-15.3) | 3.78 (3.58-4.02) |

So the timer was the whole cost of `4ce9cd7`, and later commits added as much as its rounding had saved. `6088116`
replaces the timers with an intrusive list, which a closed file leaves by itself. `5dc380d` searches for damaged files
only in the job's last report. Together they gain 3-4%; they were not measured apart.

**The rest is not removed.** In `perf record` on a loaded machine, the daemon's own code has 17-26% more samples than at
`cd7a033`, and none of its functions gained more than 0.3% of the total. The largest gains are in the encoding and decoding of
the larger `Inode` and `Attributes`, record lookups, the store's heap and the checks of invariants.

| Guess | Result |
|---|---|
| A cost of first use, since the later `makedirs` phase lost nothing | Not page faults: 32,531 at `cd7a033` and 33,646 now. Why that phase differs is unknown; its runs vary twice as much |
| The main job lost 0.5 s after `e13d76f`, as the first pass's minima suggested | Noise: that host withheld up to a quarter of the CPU time that the VM asked for |
| A cache of coroutine frames (`malloc` and `free` have 6% of the samples); inline one-byte varints (1%) | Not tried |
