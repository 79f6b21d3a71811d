# Assumptions about Slurm, Open MPI, FUSE and S3

## Problem

The tests used plain allocations, one version of Open MPI and three S3 clients. A review compared the
code with the `srun` manual, parts of the FUSE sources and the trackers of other S3 SDKs, and tried
what the tests had not. Each case ran once, on one busy machine.

## Slurm 22.05

The daemons' `srun` command ran in 13 allocations of two nodes with four CPUs and two stand-in GPUs.

| Allocation or variable | Result |
|---|---|
| `--ntasks-per-gpu` | `srun` refuses `--ntasks-per-node`, so bring-up fails |
| `SLURM_EXACT`, `SLURM_EXCLUSIVE` | `srun` refuses `--whole`, so bring-up fails |
| `SRUN_CPUS_PER_TASK=2` | The step silently gets two CPUs of each node's four |
| `--cpus-per-task`, `--cpus-per-gpu`, `--gpus-per-task`, `--mem-per-cpu`, `--hint`, `--threads-per-core`, `--ntasks-per-core`, `--distribution=plane`, `--overcommit` | The step gets the job's CPUs and memory |

The wrong guess was that options override the environment. They override only the variable of the same
option. More options cannot cancel the others, so the launcher now starts without those variables. It
also drops `SLURM_CPUS_PER_TASK`, `SLURM_CPUS_PER_GPU` and `SLURM_TRES_PER_TASK`, as a precaution for
later versions, which were not run.

## Open MPI

- With 5.0.11 and `--enable-recovery`, one of four shell tasks exited with 1, and `mpirun` ended before
  the last one had finished. After a task's `SIGKILL` it waited. `orte_abort_on_non_zero_status=0`
  changed nothing. `--runtime-options error-nonzero-status=false` and
  `state_base_error_non_zero_exit=0` both made it wait; the second was chosen because version 4 accepts it.
- Version 5 refused to use loopback between stand-in hosts, so it ran on one host only. There its tasks
  outlived a killed `mpirun`, and two tests of launcher loss fail: a store without a stage-out plan
  keeps running. One with a plan still staged out.
- Tasks on other hosts get no `MAYFLY_ROOT` without `-x`. The manual had implied that they do.

## FUSE

The read buffer's size, the congestion threshold and the lock owner of direct reads agree with the
sources. But the kernel compares the group as well as the user: a process with another primary group
got `EACCES`. Only `allow_other` lifts that, and it needs an administrator, so the manual states it.

## S3

| Mismatch | Change |
|---|---|
| The SDKs for JavaScript and Go put checksum parameters in presigned URLs, which got `NotImplemented` | The default ones are ignored. Ignoring a real checksum would accept damaged data, so that is still refused. The test builds such URLs; those SDKs were not run |
| Listings had no `Owner`, even with `fetch-owner` | Added |
| Status 304 lacked `Cache-Control` and `Expires` | Added |

Not changed: a request dated by `Date` instead of `x-amz-date` is refused, and so is user metadata in a
presigned URL's query.
