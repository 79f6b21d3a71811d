# Scheduling the test run

## Problem

`scripts/test.sh` ran its ten steps in turn and took 20 minutes on 32 cores, against an aim of 15,
before many more cluster tests were added. Those mostly wait for leases and timeouts, on 8 workers.

## Options

| Option | Result |
|---|---|
| Background jobs in bash | Reasoned only: they ignore SIGINT, which the daemons under test would inherit, and dependencies and output need code of our own |
| All stages at once | Reasoned only: three cluster suites and three builds together could starve the daemons of their leases |
| **A Ninja file with pools** | One compiler step, one unit suite and one cluster suite at a time. Ninja keeps each step's output together |

Cluster tests have a worker for every 2 cores and 6 GiB, and the highest priority. xdist's `loadgroup`
mode assigns tests singly, so that the longest can start first on different workers.

## Measurement

There is one run, on a machine that other work kept at a load of 75 to 180, with a warm ccache for
the release build only. It does not show what a quiet machine takes, or what each change gains.

| Step | Duration | End |
|---|---|---|
| Builds: release, asan, tsan | 12, 369, 194 s | 575 s |
| Unit tests: release, asan, tsan | 71, 111, 225 s | 800 s |
| Cluster tests: release, asan, tsan | 562, 184, 179 s | 994 s |
| Lint, at the lowest priority | 912 s | 1,487 s |

The run used 262 minutes of CPU time, or 8.2 minutes of 32 cores, not counting detached daemons.

## What went wrong

The first two were corrected after that run.

- The long tests were one unordered class. The longest, a directory of a million entries (292 s),
  came near its end. They are now ranked.
- Sorting made 13 main jobs run at about the same time, and free disk space fell by over 30 GB. Ten
  of them now share one worker.
- The two tests with 32 daemons of 1 GiB started together, and both exceeded the 150 s of their fill.
  The run cannot separate their own contention from the machine's load.
- The three cluster suites in turn are still the longest chain of dependent steps.

## On an idle machine

At 34f9f7b, in a new clone with an empty ccache and the packages installed, the whole run took 727 s and 303
minutes of CPU time. The three builds took 81, 278 and 123 s, and the cluster suites 274, 71 and 102 s. Lint
ended last, 137 s after the last test.
