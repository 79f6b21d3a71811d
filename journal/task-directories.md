# Tasks that start in the store

## Problem

The independent check ran `cd $MAYFLY_ROOT/results; srun worker` as an ordinary user. Every task ran in `/tmp`, its
files with relative names stayed on the nodes' disks, and the job exited with 0. `srun --output=STORE/%t.log` started
no task, and exited with 0 too. All our tests had used absolute paths.

`slurmstepd` calls `chdir` with the user's effective id and root's real id (the same in 22.05 and 26.11). Without
`allow_other`, FUSE requires all of a caller's ids to be the owner's. Slurm prints one line and goes on in `/tmp`.

## Options

Only the chosen one was built.

| Option | Assessment |
|---|---|
| `allow_other`, and a check in the daemon | Needs the site's `user_allow_other`. The kernel would serve cached pages to others without asking |
| The preload library changes the directory in the task | Misses `--no-preload` and static programs |
| A task prolog that fails in `/tmp` | It cannot know the requested directory, and displaces the user's prolog |
| A wrapper that refuses | `mpirun` starts its daemons through `srun`, and works from the store today |
| **A wrapper of `srun` that inserts `env --chdir`** | Works for any program |

The wrapper must find where the options end, and those differ between versions. It asks `srun OPTION --usage`, which
fails if the option has consumed the next word. That happens only when the store is involved.

The wrapper is a link in the state directory, so there is nothing to install. The check then bypassed it with
`bash -l`, with `module load slurm` and from another node. So the preload library now makes any `srun` execute the
wrapper. Changing to `$PWD` in the task instead would have missed `--chdir`, and undone a requested `/tmp`.

What remains is an `srun` that no part of Mayfly has started: after `mayfly up` without `mayfly exec`, or with
`--no-preload` and another `PATH`. It gets only Slurm's message.
