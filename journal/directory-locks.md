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
