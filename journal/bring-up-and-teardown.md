# Bring-up, control and teardown

A store must start through one launcher call with no shared file system, be controllable whichever
nodes have failed, and leave nothing after any `SIGKILL`. Unless a paragraph names a test or a
figure, its rejected options were only reasoned about.

## Finding rank 0

Only the launcher decides where rank 0 runs.

- Guessing the host and a port fails from a login node, with host files, and when the port is taken.
- Rank 0 could print its address, to be broadcast on the launcher's standard input. That depends on
  each launcher's forwarding at the very moment when some tasks have failed to start.
- Chosen: a launch monitor on the launching host. Rank 0 leaves its address there, and the others ask
  for it. This costs one connection a daemon. It also receives failures as messages, not log lines,
  and names the missing ranks when rank 0 is one of them.

The secret travels in the launcher's environment. The launcher writes to a file, not a pipe, so the
monitor's death does not end it.

## Three phases

The rendezvous first had two phases: register, and ready. The mount path depends on the roster, and
the ready check writes to other ranks. So a rank that failed to mount would stall all the writes
until the deadline, and another rank would be blamed. The phase between them, "started", settles
that, and distributes pids and mounts, which `status` lists for dead nodes too. The first version
still computed the timeout message for two phases: with one rank paused, it said "not ready: ranks
0-3". The test of a hung rank caught it.

Two costs remain. Rank 0 sends the whole table to every rank, which is quadratic in bytes. And each
rank's check creates an entry in the root directory, which can therefore not be listed as a small
directory in a large store.

## Control connections

The plan was to make the command line an `Endpoint` with an id outside the ranks. But a staging
session must end with its connection, which `Endpoint` hides; the transport indexes its peers by
rank; and the supervisor must answer when the data process is dead or paused. Control connections
therefore reuse the handshake, frames and codec through `RendezvousLink`, under a small polling
server. A node has three ports. Relaying through the supervisor would have saved one, at the price
of multiplexing sessions.

Rank 0's supervisor keeps the rendezvous port and answers a registration with "already running", so
a restart needs no option of its own.

## Cleanup

Pid files go stale. Each process instead locks one byte of a file in the state directory, and
`F_GETLK` gives the pids of exactly the living holders. Directories and mounts are appended to a list
before they are created. Whoever can lock all bytes is the last, and removes what is listed. One
cleanup process for each directory waits for that lock, so orderly and killed exits share one code
path.

The data process is always ended with `SIGKILL`: it has nothing to save, and this works when it is
paused. The price is that LeakSanitizer never examines it.

Wrong guesses that tests exposed:

- "The creator removes a directory." Two state directories shared a `--disk-dir` that the first had
  created, and the first left first. Created directories now carry the sticky bit, and every store
  that uses such a directory tries to remove it.
- "Telling the monitor COMMAND's pid right after `posix_spawn` is soon enough." At a load average of
  100, a `SIGKILL` hit that gap in the second run of the suite, and COMMAND survived. The forked child
  now names itself before its exec.
- "`SIGSTOP` has taken effect when `kill` returns." A test read a file through a node that it had
  just paused, most likely before all threads had stopped. The fixture now waits for that.

## Restarting under running applications

A replaced supervisor tore its node down in the orderly way: it unmounted, restored the directory's
mode and removed it. Until the successor had mounted, applications got `ENOENT` or wrote to the local
disk. A fault test hit that once; a process that opens one file in a loop hits it in every restart.

A replaced supervisor, and a successor whose bring-up fails, now leave the node as a killed one does.
What remains is to mount at a path that must never be searchable:

| Option | Result |
|---|---|
| Mode 0 between the mounts | `fusermount3` enters the directory and checks `W_OK` as the user, so the gap only shrinks to its run time. Root ignores the mode |
| Mount on top of the dead mount | **Chosen for root**, with `mount(2)`. libfuse and `fusermount3` first `stat` the directory, which gives `ENOTCONN` |
| The watchdog serves the dead mount, so that `stat` succeeds | A second FUSE server, and no help if the watchdog was killed too. Handing the connection to the successor has the same gap |
| Mount elsewhere, and exchange the two directories | `rename` refuses a mount point of the caller's namespace, and many sites disable user namespaces |
| Mount on a sibling, and exchange the directory of mode 0 with a link to it | **Chosen for other users.** The cleanup list undoes the exchanges in reverse order |

The rejected rows come from reading `fusermount.c` and the manual pages. The same reasoning showed that
root's applications saw the local directory after every `SIGKILL` of a supervisor, so root's watchdog
now unmounts only on request, and the cleanup process removes the dead mount when the store ends. Two
tests had required that unmount; they now require the error that applications get.

The cleanup process still takes a store that does not answer at all for ended, and then removes the
directory. Waiting instead would leave it running for ever on the last host of a job.

## Measurements

`mayfly up --memory 64M --nodes N`, then `status` and `down`, in seconds. All runs shared 32 cores
with unrelated builds and tests, at load averages from 70 to 140, so they give only the scale. Each
store was still at epoch 1 after bring-up, and none left a process or a mount.

| Launcher | Nodes | `up` | `status` | `down` |
|---|---|---|---|---|
| local | 8 | 0.17 | 0.03 | 0.12 |
| local | 256 | 3.3, 3.2, 2.2 | 0.11, 0.15, 0.12 | 1.3, 2.3, 2.1 |
| local | 1,000 | 15.9, 3.8, 5.6, 8.7 | 0.68, 0.27, 0.21, 0.26 | 6.7, 1.7, 1.6, 6.4 |
| mpi | 256 | 2.1 | 0.06 | 0.7 |

On an idle machine of that size, 1,000 daemons are ready in 1.2 to 1.7 s and gone in under 1 s. Under `mpirun`,
`down` takes 6.5 s. The daemons have exited after about 1 s, but 2.5 s later `mpirun` had yet to reap 439 of them.
The monitor gives a launcher 3 s to exit by itself before `SIGTERM`. That was left, since a killed `srun` would
mark every job's step as cancelled.

## Running out of ports

The 35th bring-up in a row of 256 local daemons failed: the connections of earlier stores held all ephemeral
ports in `TIME_WAIT`, and a listener could bind none. The first fix reset every outgoing connection at its close.
No message is lost by that: control calls and the rendezvous await their replies, the transport's one-way
messages may be lost anyway, and Linux delivers what has arrived before a reset. But a reset is not retransmitted,
and the servers use no keepalive, so with packet loss they would keep sessions forever. Only connections within one
host are therefore reset. Three series of 50 bring-ups then passed.
