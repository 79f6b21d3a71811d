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
