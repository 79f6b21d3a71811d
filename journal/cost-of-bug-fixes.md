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
The create storm was not measured.
