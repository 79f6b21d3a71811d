# Workers that exceed the job's memory

## Problem

The OOM killer takes the process with the largest resident set in the cgroup. With half of a node's
memory against 64 workers, that is always the daemon. Workers of one stage grow on all nodes at once, so
all daemons die at once. In a guest with three cgroups of 600 MiB, all 3 daemons were killed and 0 of 15
results reached the archive. With `sbatch --oom-kill-step` (Slurm 24.11), one node's OOM kill was enough:
the daemons' step inherited `SLURM_OOM_KILL_STEP`.

## Options

The score is the resident set plus `oom_score_adj` thousandths of the limit. So a process with 1000
precedes every process with 0, whatever their sizes.

| Option | Verdict |
|---|---|
| Lower the daemon's `oom_score_adj` | Needs `CAP_SYS_RESOURCE` |
| A cgroup for the workers, or `memory.min` for the daemon | Slurm does not delegate the job's cgroup |
| Raise COMMAND's value before `exec` | Kept. It has no race, but a task of `srun` is a child of `slurmstepd` and inherits nothing |
| Raise it in the preload library's constructor | Misses static programs, `--export=NONE` and jobs without the library |
| `SLURM_TASK_PROLOG` | No race, but it replaces the user's own prolog, misses jobs that use `mayfly up`, and needs a script on every node. A task fails if the script is missing, as on a node that `--min-nodes` left out |
| Raise the callers of the mount | Misses workers that have not opened a file yet, and changes the user's login shell |
| **Each supervisor scans `/proc`** | Kept. It covers any program that the scheduler starts |

Only the two kept options were built; the others were rejected by reasoning.

The scan runs every 0.1 s, and reads only `/proc/loadavg` unless a PID was allocated in the last 5 s. A new
process is examined for 5 s, because Slurm's task has root's user and environment until its `exec`.
Processes that are older than the daemon are left alone: they are the batch script, `mayfly run` and the
daemons' `srun`. The remaining race needs the *first* workers of a node to fill its memory within 0.1 s.
The thread is in the supervisor, because reading `environ` waits for the target's `mmap_lock`, which a
page fault on the mount can hold until the data process answers.

## Result

The same guest run archives 15 of 15 files, and the kernel kills 3 workers.

## Wrong guess

The first guest test took 210 s to reach its first OOM kill. That looked like the cgroup evicting and
re-reading program text. `memory.stat` showed no refault at all: `head -c` wrote the results in 4 KiB
pieces, at under 1 MB/s under emulation. With `dd` the test takes 35 s.
