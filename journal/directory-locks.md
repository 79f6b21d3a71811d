# Creates and unlinks under the kernel's directory lock

## Problem

Linux locks a directory during a create or an unlink, over the LOOKUP and the request that follows. Both were calls to another node,
so a node had one such operation in flight for each directory. With four processes a node, an unlink took four times its own latency.

## Options

| Option | Judgement |
|---|---|
| The whole call through shared memory | Not built. It is the fastest, but only the kernel raises `IN_CREATE` and `IN_DELETE`, and nothing tells the daemon of a watcher that bypasses the library |
| An alias of the directory for each process | Not built. Its events go to the alias |
| A cached descriptor of the parent | Not built. It saves the path's LOOKUPs, 15% in an earlier trial, and none of the time under the lock |
| A cheaper inspection at `close` | Not built. All of `/proc` was about 3% of the daemon's profile in a run of creates |
| **The library announces an unlink; the daemon removes the name at once, and answers the kernel's LOOKUP and UNLINK from memory** | **Chosen.** The announcement is an ioctl, which takes no lock, and for which the kernel delays an exit |
| The same for a create | Not built. A kill between the steps leaves a file that no FLUSH marks, and a local process that opens the name between them makes the kernel's create fail |
| **The library announces a create and adds `O_EXCL`; the daemon answers the LOOKUP with `ENOENT`, and the CREATE decides** | **Chosen.** It saves one of the two round trips under the lock. After any error the library makes the plain call |

An announced unlink bypasses the kernel's checks. So it needs a plain, writable mount, and follows only an unlink that the kernel has allowed
the thread in the same directory. If the name is created again between the steps, the kernel's step is refused, and its `IN_DELETE` is lost.
`mkdir`, `rmdir` and `rename` are not announced.

## Measurements

Two daemons, on a shared machine with a load average of 60 on 32 cores; four alternating runs, in thousands a second. Equal builds differed by
up to 4 times there. Only the unlinks of 16 processes show a gain beyond that noise, of about two times.

| | Processes | Plain | Announced |
|---|---|---|---|
| Create an empty file | 4 | 4.6, 2.0, 2.0, 2.4 | 5.0, 2.2, 2.9, 4.7 |
| | 16 | 6.7, 2.8, 6.5, 6.9 | 5.1, 8.6, 9.1, 3.7 |
| Remove it | 4 | 6.9, 6.9, 5.0, 4.7 | 7.7, 4.8, 6.7, 9.4 |
| | 16 | 4.9, 8.1, 9.4, 8.0 | 20.6, 12.1, 18.3, 7.7 |

A create and close make two calls between daemons instead of three. `MAYFLY_FAST_PATHS=never` gives the plain calls.

## Many processes with few calls each

On 16 machines with a round trip of 2 ms, the main job's removals took 12 to 27 ms each, one after another on each node. Its 64 processes
a node make four calls each, and the library announced nothing before the 17th. Announced creates still held the lock for two round trips.

| Change | Saves |
|---|---|
| Unlinks, and creates with `O_EXCL` or `O_TRUNC`, are announced from the first call, also by `fopen` | The lock over the network. It costs each such process a descriptor of the root, whose `opendir` needs no other node |
| A probe replaces the first plain unlink in a directory: the unlink of a name of 256 bytes passes the kernel's checks, and the daemon refuses it | One serial unlink for each process, for two local requests |
| A name that the kernel has never had gets a placeholder inode, so its unlink needs no lookup | 1 of 2 requests, and 1 of 4 round trips |
| The process keeps a descriptor of the last directory, and checks its path in the mirror | One FUSE request for each directory of the path |
| **Deferred creates**, below | The lock over the network |

A create is deferred if the other announced calls of the node would wait 1 ms for it in total, by the mean duration of a create. The CREATE
then fails with `EINPROGRESS`, after the kernel has checked permissions, applied the umask and found a free descriptor. An ioctl creates the
file without the lock, and a second `open` gets its handle. That costs three more FUSE requests. The two objections of the table above:

- **A kill between the steps.** The kernel delays the exit for the ioctl, so no create follows the reaping. The release of the root's descriptor
  then marks the file as partial, unless a successor has written or truncated it.
- **Another local process opens the name between them.** The second `open` lacks `O_EXCL`. Its LOOKUP finds nothing, whatever the name
  is by then, and the other `open` [waits for it](bugs/client-announced-call-loses-event.md). If the file is open all the same, the LOOKUP finds it, and
  its OPEN gets the handle without an `IN_CREATE`.

Four daemons, 256 processes, one directory, files of 3,901 bytes; seconds, one run each at a load average of 120 on 32 cores:

| | Before | After |
|---|---|---|
| Round trip of 2 ms, 4 files a process: create, write, close | 2.20 | 0.53 |
| Remove them from another node | 2.41 | 0.31 |
| No delay, 32 files a process: create, write, close | 4.76 | 2.65 |
| Remove them | 1.48 | 1.27 |

Few processes on a fast network gain nothing measurable. With 8 nodes, 16 processes and no delay, `mayfly-bench operations` gave these medians of
three runs at a load average of 120, in thousands of files a second:

| | Before | After | MooseFS |
|---|---|---|---|
| `create-empty` | 2.0 | 1.9 | 4.9 |
| `remove-empty` | 3.3 | 4.3 | 7.3 |
| `write-small` | 2.0 | 1.7 | 1.0 |
| `remove-small` | 3.6 | 3.6 | 4.9 |

On an idle machine the main job's removal took 0.09 s instead of 0.06 s (66544407 against 5a1c083e). The busy machine did not reproduce that, and
the cause is not traced. One candidate is the announcement, which is a FUSE request of its own.

Batching the mutations for one peer was not built. The 64 calls that a node now has in flight spread over 256 peers, so a batch would almost
always hold one, and frames that do meet on a connection already share a system call.

## Lookups were serial too

With a round trip of 2 ms, 64 processes of a node read one small file each in 150 ms: one round trip after another. The mounts asked libfuse for
`FUSE_CAP_PARALLEL_DIROPS`, and every design since had assumed it. But libfuse 3.14 does not copy that bit into its reply to INIT, as `strace`
showed, so the kernel sent one LOOKUP or READDIR of a directory at a time. Both mounts now add the bit themselves.

The same store, 4 files a process of another node, seconds in three alternating runs at a load average of 100:

| | Before | After |
|---|---|---|
| `stat` | 0.66, 0.71, 0.79 | 0.13, 0.11, 0.25 |
| Open, read, close | 0.84, 0.78, 0.92 | 0.29, 0.16, 0.50 |
