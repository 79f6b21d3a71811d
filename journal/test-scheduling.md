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

## From 31 minutes

At a7073a0 the run took 31 minutes on 32 cores. All figures below are CPU time on samples, taken at a load of 50 to 110
from other work, where a compiler needed about twice as long as on an idle machine.

### Compilation

Headers take 27 to 79% of a source's time (`-ftime-trace`, 13 sources). Five sources each, with TSan:

| Option | `staging` | `fs_test` | |
|---|---|---|---|
| One by one | 32.3 s | 37.1 s | |
| Precompiled standard, Abseil, fmt and GoogleTest headers | 22.6 s | 21.6 s | And 4 to 5 s and 30 MB for each target |
| The same with the file system's headers | 20.5 s | 17.9 s | Their names can collide with a source's local ones |
| **Unity build** | 19.6 s | 13.1 s | It also instantiates and optimizes each template once |

CMake's own batches would fail on local names that several sources use, such as `kPollInterval`, and any new constant could break
the build. `source_batches.py` separates such sources. With up to 12 in a batch, 741 translation units became 229, and the whole TSan
build took 40 minutes; the release build with tests had taken 80. The limit is now 20, with which the ASan build took 67 minutes.
Neither sanitizer build was timed whole without batches.

- The first link failed: the fuzzers replace single members of the libraries, which a batch had merged with others.
- `release`, `hooks` and `gcc` compile each source alone, so a missing include still fails, and the packages' code is unchanged.
  A unity build with GCC would save about 15 minutes.

clang-tidy was the largest item, since its matchers visit every declaration of every header. A precompiled header does not change that (reasoned).
One by one, sources of `metadata` took 19 s each and tests of `fs` 21 s; in batches of 12, 3.7 and 6.7 s. A batch is a concatenation, because
some checks ignore included files. A cache of results does nothing for a new machine, and was not built.

### Cluster tests

The first case of each of the 1,007 test functions ran on 10 cores, and all passed. Multiplied by the number of cases:

| Tests | Cases | Sum of durations | CPU time of their subprocesses |
|---|---|---|---|
| Long | 251 | 6,490 s | 5,410 s |
| Short | 2,068 | 3,220 s | 1,020 s |
| Marked `sanitizer`, in the release build | 540 | 740 s | 410 s |

So the long tests alone fill 16 workers for 400 s, which is also the time of the longest (387 s), and leave over half of the cores idle.
All other tests, of all builds, now run beside them.

| Option | Result |
|---|---|
| Separate cores for each class, with `taskset` | Reasoned: the main job and the storms use all cores for seconds, and would become slower than their limits assume |
| One queue with more workers | Reasoned: longest first then starts 40 of the heaviest tests together |
| A build beside the cluster tests | Reasoned: about a minute less, with no idle core left. See [the earlier failure](bugs/tests-starved-by-builds.md) |
| **Two queues, and extra workers that wait for idle processors** | The long tests keep their 16 workers, and new tests need no annotation |

xdist gives each worker two tests at the start. With the longest first, the worker of the longest test also held the 17th longest.
The second round now consists of the shortest.

A wrong guess: the sanitizers' suites were taken for a third of the cluster phase. The release suite is 13 times as long as their selection.

The estimate for a whole run with an empty cache is 19 to 21 minutes, two thirds of it before the cluster tests.

## The first whole run

GCC's check of the one-definition rule failed: `ASSIGN_OR_RETURN` named its temporary with `__COUNTER__`, so a coroutine in a header had another
frame type once two sources included their headers in different orders. It now uses `__LINE__`.

That run shared the machine with six testers, at load averages up to 190. Two fault tests failed from starved daemons, and two [guest tests](leads.md) timed out.

The second run had an empty ccache, and a few other stores beside its first minutes. It passed in 1,760 s, against 1,877 s before, so the estimate was wrong and
the goal of 20 minutes is missed with an empty cache.

| Phase | Seconds | Its longest steps |
|---|---|---|
| Builds, unit tests and clang-tidy | 921 | Five builds of 229 to 410 s and clang-tidy with 228 s, two at a time |
| Cluster tests | 839 | The long tests with 448 s, beside the short ones with 407 s; then each sanitizer |
