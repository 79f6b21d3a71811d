# What the checkpoint contract, the mount's fixes and failure domains cost the main job

## Problem

The previous fixes had slowed the main job from 3.8 s to 6.25 s. These change every open, write and sync, and the placement, so they could do so again.

## Measurement

`benchmarks.comparison --projections 512 --workloads main-job`, on an idle VM of 32 cores, alternately after one warm-up round. Seconds:

| | a7073a0 | 6b6a1c5 |
|---|---|---|
| Launch to teardown | 6.16, 5.95, 5.99, 6.37, 5.98 | 5.81, 5.75, 6.04, 6.52, 5.92 |
| With a daemon killed | 6.43, 6.28, 6.49, 6.75, 6.33 | 6.25, 6.04, 6.36, 6.93, 6.23 |
| Writing the shared checkpoint | 0.34, 0.38, 0.41, 0.38, 0.39 | 0.29, 0.31, 0.31, 0.33, 0.32 |

The totals are equal within their ranges. The shared checkpoint takes 18% less time, probably because writes no longer read `/proc`; the changes were
not timed singly. Reading slabs remains the longest phase, with 2.0 to 2.3 s.

## What got slower

Independent testers (models) measured these once each, on a loaded machine.

| Pattern | Against a7073a0 |
|---|---|
| A store into a mapping and then a `pread`, preloaded, in the cached mode | 17 times the time |
| Reads of clean mapped pages, and short-lived mappings, likewise | About 5 times |
| A shared log with records of 1,000 bytes | 25% more |
| Appends after `F_SETFL` in the cached mode | Up to 4 times |
| An empty `srun` step | 270 ms against 161 ms without the wrapper |
