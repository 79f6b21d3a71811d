# What the bug fixes since 505736a cost

`python3 -m benchmarks.comparison --systems mayfly mayfly-killed --workloads main-job main-job-3x --repeats 1`,
three times for each commit and alternately, on an otherwise idle 32-core AMD EPYC VM, without a warm-up. Seconds
from launch to teardown, in the order of the runs:

| Workload | `505736a` | `a1193a0` | Ratio of the medians |
|---|---|---|---|
| `main-job` | 7.98, 3.97, 3.44 | 5.13, 5.13, 5.45 | 1.29 |
| With a daemon killed | 3.99, 4.02, 3.81 | 5.38, 5.52, 5.73 | 1.38 |
| `main-job-3x` | 9.48, 8.80, 8.36 | 9.46, 10.1, 9.80 | 1.11 |
| With a daemon killed | 8.59, 10.4, 10.1 | 8.64, 11.3, 10.2 | 1.01 |

The 7.98 s were the first job on that machine. The fixes were not timed one by one. The main job now takes about what it
took through FUSE before, which suggests that most of the cost is that of [real descriptors](real-descriptors.md).

## Later fixes

The same method, at commit `f0f2907`. The host was busy: the VM's processors waited 7 to 149 s in each round.

| Workload | `505736a` | `f0f2907` | Ratio of the medians |
|---|---|---|---|
| `main-job` | 7.84, 3.70, 4.03 | 5.46, 6.35, 6.33 | 1.57 |
| With a daemon killed | 4.02, 3.68, 5.55 | 6.59, 6.72, 6.73 | 1.67 |
| `main-job-3x` | 8.36, 8.60, 6.75 | 7.57, 8.50, 18.6 | 1.02 |
| With a daemon killed | 7.56, 9.97, 7.95 | 8.62, 14.0, 11.5 | 1.45 |

Most of the difference is in the phase `read-slabs`, which opens many files: 0.56 s before and 1.69 s now.

[The local create storm](../docs/performance.md#the-local-create-storm), alternately on an idle VM:

| Measurement | `505736a` | `71bd1ff` | Ratio of the medians |
|---|---|---|---|
| The whole storm, s | 7.36, 7.27, 6.97 | 24.2, 22.6, 23.9 | 3.3 |
| Creates, k/s | 52.5, 46.7, 59.3 | 12.6, 13.5, 12.8 | 0.24 |
| Removals, k/s | 68.7, 78.9, 76.5 | 11.4, 11.8, 11.6 | 0.15 |
| Shared checkpoint, writes, MiB/s | 1349, 1433, 1426 | 373, 405, 385 | 0.27 |

## The last fixes

At commit `2f05228`, alternately with `505736a` on an idle 32-core AMD EPYC VM: one warm-up, then three rounds. Each
round ran the first command of this page, the same with `--projections 512`, and the create storm. No run failed, and the
VM's processors waited at most 5 s in a round.

| Workload, s | Projections | `505736a` | `2f05228` | Ratio of the medians |
|---|---|---|---|---|
| `main-job` | 512 | 3.96, 3.74, 3.80 | 6.66, 6.25, 5.89 | 1.64 |
| Its phase `read-slabs` | 512 | 0.55, 0.51, 0.50 | 2.32, 2.27, 2.11 | 4.5 |
| With a daemon killed | 512 | 3.99, 3.93, 4.00 | 6.80, 6.50, 6.40 | 1.63 |
| `main-job-3x` | 512 | 7.04, 6.63, 6.24 | 8.20, 7.65, 7.87 | 1.19 |
| With a daemon killed | 512 | 6.78, 6.91, 6.24 | 8.61, 8.82, 8.47 | 1.27 |
| `main-job` | 1,024, the default | 6.50, 5.92, 6.21 | 9.18, 9.13, 8.92 | 1.47 |
| With a daemon killed | 1,024 | 6.88, 6.59, 7.02 | 9.96, 9.73, 9.71 | 1.41 |
| `main-job-3x` | 1,024 | 9.91, 9.68, 9.65 | 12.4, 12.0, 11.9 | 1.24 |
| With a daemon killed | 1,024 | 11.1, 10.3, 11.0 | 13.8, 13.1, 12.7 | 1.19 |

The manual quotes the rows with 512 projections, the size at which the peers ran. The earlier tables on this page
probably used 512 too, although their command omits the option: their `main-job` times for `505736a` match that size.

| The local create storm | `505736a` | `2f05228` | Ratio of the medians |
|---|---|---|---|
| The whole storm, s | 7.63, 7.14, 7.47 | 23.3, 22.0, 21.9 | 2.9 |
| Creates, k/s | 49.2, 52.3, 58.8 | 11.5, 12.0, 11.9 | 0.23 |
| Stat, k/s | 140, 143, 165 | 32.4, 36.4, 36.3 | 0.25 |
| Removals, k/s | 69.3, 70.8, 75.1 | 14.2, 15.8, 16.0 | 0.22 |
| Shared checkpoint (`write-created`), MiB/s | 1355, 1410, 1394 | 361, 370, 392 | 0.27 |
| Shared checkpoint (`read-created`), MiB/s | 1998, 2364, 2290 | 2062, 2015, 2035 | 0.89 |

Since `71bd1ff`, the kernel caches no directory name, a rename and an append across chunks cost one more round trip, and
a direct read beside another node's writer asks the primary. These were not timed one by one, and no phase above
measures renames or appends. `read-slabs` took 1.69 s at `f0f2907`, on another VM.
