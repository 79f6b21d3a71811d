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
- From 23.11, Slurm starts the `srun` of `mpirun` with `--external-launcher`. Debian 12 and conda-forge have only 22.05, so that is untested.
- `run` cannot ask whether its Slurm job has `--no-kill`. In Slurm's source, `kill_on_node_fail` is in the submitted description and in the controller's record, but in no reply to a client.
  The batch script and the submit line would allow a guess.

## The default network

Without `--interface`, the daemons used the route to the launching host's name, which on most clusters is the management Ethernet.
The job then ran correctly, at a fraction of the fabric's bandwidth.

| Option | Result |
|---|---|
| Each node takes its fastest interface | Reasoned only: one node without the fabric fails the bring-up |
| The fastest subnet that all nodes have | Reasoned only: a subnet does not prove a path (a firewall, an unplugged switch port), so a default that worked could begin to fail |
| Probe rank 0's transport listeners | Reasoned only: nothing accepts on them before the roster exists, and Linux 4.18 has a backlog of 128 |
| **Probe the launch monitor, and let the roster choose** | The monitor listens on each of its faster networks. A daemon offers those on which it gets an authenticated reply, and the roster has the first that all ranks offer. No further round of the rendezvous |

Only the data process moves. The supervisors stay on the host name's network, since rank 0's is the rendezvous. With no faster link there is no probe; a
network that drops the probe adds 2 s to bring-up. Tested in network namespaces, not on a fabric. The choice needs the launching host on the
network, as `--interface` does, and the order is that of the launching host's links. An unknown speed, as of virtio, keeps the old default: any guess could prefer a slower link.
