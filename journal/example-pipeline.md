# The example checks its outputs

## Problem

`nightly.sbatch` ended as COMPLETED with results missing when a node was powered off. The pipeline trusted
the exit code of `srun`. Its test had killed only a daemon, whose workers then exit with an error.

## What srun does

Slurm 22.05.8, `sbatch --no-kill` on three nodes with their own namespaces, one powered off during a step:

| Options of `srun` | Output | Exit code |
|---|---|---|
| None, `--no-kill`, `--no-kill=off` or `--kill-on-bad-exit=1` | `Node failure on node2` | 0 |

The guess that one of these options would repair the README's one-liner was wrong.

## Options

| Option | Verdict |
|---|---|
| Parse the messages of `srun`, or compare the job's node count before and after | Detects this one cause, and says nothing about what to repeat |
| `mayfly run` fails after any node's death | Fails the jobs that have recovered, which is the store's purpose |
| The pipeline lists the outputs itself | It would die with the batch host's daemon, which it has survived so far |
| **A planner task lists the missing outputs, and the workers get that list** | Chosen |

The same list resumes a requeued job: a scan whose volumes are in the archive needs no stage at all. Retries
are limited by attempts without progress, so any number of nodes may die in one stage. The probe for usable
nodes is repeated until every node has answered or Slurm has removed it. Otherwise the attempts could be used
up before `SlurmdTimeout`.
