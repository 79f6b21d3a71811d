# Baseline

The tag `baseline-v1` is commit `136fdceba81050270afe38985798cac4819f67d5`.

It was measured alternately with commit `9d28210` on one 32-core AMD EPYC VM: 8 nodes on loopback, 16 processes,
the archive on tmpfs. Both ran their own release binaries under the comparison script of `9d28210`, with the same
seed in each round. Each cell is seconds, the median (min-max) of three rounds. No run failed.

```
python3 -m benchmarks.comparison --projections 512 --systems mayfly \
    --workloads main-job main-job-3x --bin-dir CHECKOUT/build/release/bin
```

## Figures of baseline-v1

| Phase | `main-job` | `main-job-3x` |
| --- | --- | --- |
| launch to teardown | 7.49 (7.48-7.70) | 11.5 (9.65-11.9) |
| read-projections | 0.61 (0.55-0.63) | 0.58 (0.57-0.64) |
| read-slabs | 2.36 (2.26-2.39) | 2.37 (2.29-2.43) |
| write-intermediates | 1.47 (1.42-1.58) | 3.29 (2.33-3.46) |
| read-intermediates | 0.93 (0.92-1.10) | 1.12 (1.03-1.24) |
| write-checkpoints | 0.10 (0.10-0.10) | 0.14 (0.13-0.14) |
| write-shared-checkpoint | 0.47 (0.47-0.49) | 0.55 (0.53-0.58) |
| read-checkpoints | 0.06 (0.06-0.06) | 0.07 (0.07-0.07) |
| read-shared-checkpoint | 0.18 (0.18-0.19) | 0.20 (0.19-0.22) |
| write-results | 0.32 (0.31-0.33) | 0.66 (0.54-0.71) |
| remove-intermediates | 0.14 (0.13-0.16) | 0.10 (0.09-0.12) |

## Gain of later versions

| Launch to teardown | `baseline-v1` | `9d28210` | Speedup |
| --- | --- | --- | --- |
| `main-job` | 7.49 (7.48-7.70) | 4.32 (4.25-4.49) | 1.73x |
| `main-job-3x` | 11.5 (9.65-11.9) | 9.03 (7.31-10.0) | 1.27x |

The `main-job-3x` ranges overlap: both versions slowed from round to round. Within each round the speedup was
1.32x, 1.27x and 1.19x. The phase times of `9d28210` were not recorded.

Commit `6f26a2d` was measured the same way on another VM of that kind, with seeds 7101 to 7103. Medians, in seconds:

| Phase | `main-job`: `baseline-v1` | `6f26a2d` | `main-job-3x`: `baseline-v1` | `6f26a2d` |
| --- | --- | --- | --- | --- |
| launch to teardown | 8.53 | 3.65 | 12.6 | 7.73 |
| read-projections | 0.68 | 0.64 | 0.66 | 0.95 |
| read-slabs | 2.41 | 0.52 | 2.43 | 0.57 |
| write-intermediates | 1.88 | 0.91 | 3.32 | 2.54 |
| read-intermediates | 1.29 | 0.49 | 1.24 | 0.74 |
| write-shared-checkpoint | 0.53 | 0.22 | 0.62 | 0.25 |
| write-results | 0.38 | 0.24 | 0.73 | 0.50 |

`read-projections` now includes waiting for the overlapped stage-in.

## When the tag was set

The tag was set once the end-to-end tests of the main job passed, so that work on speed could merge.
The bring-up and access tests were committed later: 31 of those 36 pass against the tagged commit. The
other five concern the port range, an absent interface, a wrong secret (two) and a rank that hangs.
