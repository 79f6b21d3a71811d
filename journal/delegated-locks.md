# Shared locks under a delegation

h5py takes a shared `flock` lock at every open. Lock and unlock were two replicated mutations on the
file's primary, while everything else about a cached file cost no message.

## Design

A node with a delegation grants shared `flock` locks itself. A preloaded process does so by writing the
file's id, with the top bit set, into its pin table, and checking that the mirror still has the file.

The primary delegates no file that another node has locked exclusively. Before it grants an exclusive
lock, it recalls the delegations and asks each former holder for its locks. A node that reports none is
not asked again until its next delegation. A waiter's primary repeats the question every 20 ms.

The locks never move to the primary. A new primary learns the holders of open files anyway, and asks
all of them; an evicted holder loses its locks, and its reads fail with `EIO` as before.

Only reasoned about:

- Handing the locks over at a recall, as NFSv4 does. Every recall, for a `chmod` too, would become a
  mutation, and a pinned lock would need a daemon's handle behind its process's back.
- A flag in the attributes instead of withholding the delegation. It changes without a new version,
  so a delayed reply could clear it.

## Result

One process opens an HDF5 file of another node 1,000 times and reads 48 KB each time. Requests are those
that the primaries of three daemons served. The times are from one run each on a busy machine.

| | Requests before | Requests after | us per open before | us per open after |
|---|---:|---:|---:|---:|
| Preloaded | 2,000 | 0 | 1,140 | 304 |
| FUSE | 2,000 | 4 | 2,115 | 1,860 |

The preloaded process sends its daemon nothing either: a test forbids it the system call that wakes
the daemon. The first exclusive lock after readers costs a recall for each of their nodes, and a
question for each that still has the file open.

The simulator now draws `flock` for half of its locks, half of them shared. 3,000 seeds had no
violation of a lock rule. It catches both planted bugs: not asking the holders, and delegating a locked
file.
