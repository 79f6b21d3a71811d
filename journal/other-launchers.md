# Launchers other than srun and Open MPI

## Problem

On a site with MPICH, `mpirun` is Hydra, which rejects Open MPI's options. Other launchers needed a hand-started `mayfly daemon` on each node, and so had no `mayfly run`.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| One launcher type for each, or a template | One template, `--launcher-command`. `mpich` is a preset of it | A type for each: PALS and Flux could not be tested, so their options would be guesses in the code |
| How the text is split | By `sh`, with the daemon's words as `"$@"` | A splitter of our own, with its own quoting rules |
| Recognizing Hydra | `mpirun` resolves to `mpiexec.hydra` | `mpirun --version`, which adds a process to each bring-up |
| Outliving a node | `--detach`, as under Open MPI | `-disable-auto-cleanup` alone. In Hydra 4.0.2 it covers a failed task; a killed proxy still ended all other tasks in the test |

## Not done

- An install of `flux-core` from conda-forge gave no environment, so Flux is untested. So is PALS, which is not public.
- `run` cannot ask whether its Slurm job has `--no-kill`. In Slurm's source, `kill_on_node_fail` is in the submitted description and in the controller's record, but in no reply to a client.
  The batch script and the submit line would allow a guess.
