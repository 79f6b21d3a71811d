# Signals to a job

## Problem

Under real Slurm with three ranks, `scancel`, a requeue, `scancel --signal=USR1` and
`scancel --batch --signal=USR1` each lost the results and the workers' checkpoints. `SIGTERM` tore
every node down while the workers' handlers still ran, and no process handled `SIGUSR1`.

[launcher-loss.md](launcher-loss.md) had rejected ignoring `SIGTERM`, because every `scancel` would end
in `SIGKILL`. That was a wrong guess: `mayfly run` gets the signal too, and tears the store down itself.

## Daemons

A supervisor that gets a termination signal reuses the wait for a lost launcher: it serves while a
plan exists. For a launched daemon any `mayfly run` counts, because `sbatch --signal=TERM@600` signals
only the steps. For a daemon started by hand only a plan with transfers counts, so that `SIGTERM` still
removes one node. A store from `up` has no plan; its daemons serve for the grace period.

Slurm's `proctrack/linuxproc` signals all descendants of the batch script, and `srun` answers `SIGTERM`
by killing its step. It uses `sigwait`, so neither a mask nor `SIG_IGN` helps. The monitor now forks
twice, which makes it the orphan that it already was after `up`. It ends with the store.

## Who forwards what

Only the chosen option was built.

| Option | Fault |
|---|---|
| Forward to COMMAND's process group | `scancel --batch` is meant for the script's trap. Its children, such as `sleep`, would die |
| Forward to COMMAND alone | `scancel --full` and `killpg` would miss the children |
| Either of these | A signal to all processes arrives twice. That re-enters handlers, and `mpirun` takes it as an order to kill |
| Keep COMMAND in the group of `mayfly run` | Duplicates remain, and its descendants could not be killed |
| Read `si_pid` | The sender is `slurmstepd` in every case |
| Chosen: two `sleep` children as probes, one in the group of `mayfly run` and one in its own | A forwarded signal is 100 ms late |

The probe that a signal has killed shows whom it addressed. Waiting for the probe's exit would depend on
the load; but the kernel fixes the exit code when the first fatal signal is sent, so sending `SIGKILL`
and reading the code gives an exact answer.

## When the stage-out starts

COMMAND is usually a shell, which dies at once while `srun` and the handlers go on. A stage-out at
COMMAND's exit would miss their checkpoints, so after a termination signal `mayfly run` waits for the whole
process group. The default grace period is two thirds of `KillWait`; that split is a choice, not a
measurement.

With `proctrack/cgroup`, only the batch script and the tasks get `SIGTERM`. If the script has a trap,
`mayfly run` lives on without a signal, and workers that exit with 0 would leave a report that verifies.
So `mayfly run` reads a supervisor's signal count every second, and asks Slurm when it rises.

That came from Slurm's source, and was later tried with a part of the freezer hierarchy for each node. Eight of
nine signal tests passed unchanged. The ninth runs its worker as an orphan of a script that dies at `SIGTERM`;
Slurm then kills the whole batch step at once, as it would without Mayfly. The tests of `scancel` and of a requeue
now run with both trackers.

The plan's end time moves to the signal plus `KillWait` only if `squeue` shows `COMPLETING`. Moving it at
every `SIGTERM` would make a job that was warned 30 minutes ahead give up on its archive after 30 s.
