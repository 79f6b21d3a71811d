# The library's opens on the read mount

## Problem

With [paths in the mirror](mirrored-paths.md) and [the read mount](read-mount.md), an open can send no request. But the descriptor is then on another
connection, which is read-only and learns of no close. It must still give the main mount's results.

## What is redirected

An `open` or `openat` with `O_RDONLY` and no flag that changes the open, of a regular file that the mirror has. Everything else, and every failure, uses the main mount:

| Left to the main mount | Why |
|---|---|
| A process's first 32 paths, counted again after each child that it starts | Shells and small tools share their descriptors, and gain nothing |
| Empty files | They are mostly lock files |
| All opens of a process that has used `fcntl` locks, and files on which the node has one | A close on the read mount would not release the lock |
| Descriptors below 3 or from 4,096 up, and `fopen` | The library does not serve their reads |
| A process whose `mmap` bypasses the library | It would map the read mount |

## The differences

| Difference | Remedy |
|---|---|
| `fstat`, `lseek(SEEK_END)` and `isatty` would send a request | The mirror answers. The library restores the store's `st_dev` in the kernel's answers |
| A mapping would not show a later writable mapping on the node | `mmap` maps a temporary descriptor of the main mount, opened by id |
| A read would not update that mapping with a later writer's unsynced bytes | Such reads go to the kernel, and their GETATTR revalidates the main mount too |
| A read into a writable mapping would be dropped where it equals an outdated page | It uses a temporary descriptor, unless the offset is shared or the process has record locks |
| `fchmod`, `fchown`, `futimens` give `EROFS`; `fsync` would miss a later writer | The same temporary descriptor |
| A lock outlasts its close and its killed holder while the node has another descriptor of the file | See below |
| `/proc/self/fd` shows an id | [None](bugs/client-read-mount-descriptor-is-visible.md) |

## Locks

The goal was never to replace a descriptor. That was kept, apart from this case.

| Option | Outcome |
|---|---|
| The read mount's own locks, with an unlock at `close` | A killed holder would block a waiter on its node for ever, since the waiter's descriptor keeps the inode. Remains as the fallback |
| The lock on a hidden second descriptor of the main mount | It ends early when the first is passed to another process |
| Replace every such descriptor before `fork`, `dup` and `sendmsg` | Exact, but `numpy.memmap` duplicates each file, and a fork would reopen them all while other threads use their offsets. Not built |
| **Replace an unshared descriptor at its first lock call** | Chosen. Both descriptors are real, and the table's mutex and count of offset users exclude the library's other calls. A direct `read` of another thread at that instant could lose its offset |

A first design replaced each descriptor at its own `fcntl` lock. But `dup3` leaves a temporary number to close, and that close releases the record locks that the process
holds through other descriptors, as two SQLite connections do. So the first record lock moves all descriptors, and none moves afterwards.

A descriptor that was shared before its first lock keeps [the late end](bugs/client-read-mount-lock-ends-late.md). Shared `flock` locks are not in shared memory, so HDF5's lock costs an open on the main mount.
