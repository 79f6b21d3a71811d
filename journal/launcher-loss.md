# The death of the launching host

## Problem

The daemons run the stage-out plan when `mayfly run` has been silent for 15 s. That was tested only
with the local launcher. `mpirun` and `srun` run on the same host as `mayfly run`, and were assumed to
take the daemons with them.

## What the launchers do

Three tasks, each with a child in a new session, logged their signals and a heartbeat for 20 s. One run
each, on one busy machine. Open MPI 4.1.4 started one `orted` for each of three loopback addresses;
Slurm had three `slurmd`, `proctrack/linuxproc` and `KillWait=5`. The options were those of `mayfly`.

| Fault | Task | Child in a new session |
|---|---|---|
| `mpirun` is killed | `SIGTERM` after 1 s, gone after 2 s | Survives |
| `mpirun` is stopped, as on a silent host | Survives | Survives |
| `srun` alone is killed | Gone after 0.1 s, without `SIGTERM` | The same |
| `srun` and its helper process are killed together, or stopped | Survives | Survives |
| Then the batch host is marked down, despite `sbatch --no-kill` | `SIGTERM` after 0.3 s, gone after 5 s | The same |

The assumption was half wrong. A dead host's `srun` ends nothing: only its helper does, if that lives.
So under Slurm the plan already ran, and has the time until the controller notices the death. Under
Open MPI the data was lost as soon as an `orted` saw its connection close.

## Options

Only the chosen one was built.

- Ignoring `SIGTERM` gains one second under Open MPI. Under Slurm it gains `KillWait`, but every
  `scancel` would then end in `SIGKILL`, which also takes the cleanup process.
- Detaching under Slurm gains nothing, as the table shows. Hiding from a scheduler's process tracking
  would leave daemons on nodes that belong to the next job.
- Detaching with a fixed grace period is too short for a large stage-out, and too long without one.
- Chosen: under `mpirun`, the task forks the supervisor into a new session, and its death reaches the
  supervisor as `SIGHUP`. During bring-up that ends the node. Afterwards the supervisor asks the plan's
  five holders every 5 s. It ends the node at once if none has a plan, and after 12 polls in which no
  holder could serve. The end of the plan tears every node down, as before.

This costs one idle process on each node. A scheduler that tracks processes only by session no longer
ends the daemons itself: they end after the stage-out. No such scheduler was tried.
