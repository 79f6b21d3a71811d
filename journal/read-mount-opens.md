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
| A read would not update that mapping with a later writer's unsynced bytes | A move |
| A read into a writable mapping would be dropped where it equals an outdated page | A move |
| `fchmod`, `fchown`, `futimens` give `EROFS`; `fsync` would miss a later writer | A move |
| A lock outlasts its close and its killed holder while the node has another descriptor of the file | A move |
| `/proc/self/fd` shows an id | A move, [if the library sees the call](bugs/client-read-mount-descriptor-is-visible.md) |

## Moves

The first design never replaced a shared descriptor, and used temporary ones. That left four wrong answers, all with one cause: a description on the
read mount had users that the library did not know. Now it has none. The library tracks the duplicates, and before a `fork`, spawn, `exec`,
`SCM_RIGHTS` message or any call that it cannot serve, it opens the file on the main mount and `dup3`s that over each number.

| Question | Choice | Rejected |
|---|---|---|
| Replace at all? | Yes. No other way gives an inheritor without the library shared pages, `st_dev` and `fchmod` | A daemon that learns of a description's end from an epoll set and inotify: it mends only locks |
| `dup` | Tracked, with one mutex for the offsets of all duplicates | A move: Python's `mmap` duplicates each file, and would send seven requests instead of two |
| Another thread uses the offset | Every use holds the entry's mutex, or moves first. `sendfile` gets an explicit offset | Waiting for calls in progress: a signal handler may fork inside one |
| The link in `/proc` | The entry keeps the path. If that no longer names the file, the id directory serves, whose name is a valid path too | Asking the daemon: an inode does not know its names |
| The temporary number's close releases record locks | The open has marker flags, and the daemon ignores its first FLUSH | |
| A direct system call has locked the description | An `F_OFD_GETLK` of a reserved byte names the description to the daemon. Such a descriptor stays | Moving it would end the lock early |

After a `flock` or `fdopen`, the next open uses the main mount at once, so HDF5 moves only its first file.
A move costs the path's lookups twice and four further requests, once. `sendmsg` now affects only the descriptors that it passes; before, each
message on a Unix socket ended all of a process's fast paths.

A wrong guess: the probe went through the library's own `fcntl`, which took it for the first record lock and stopped using the read mount.

## Locks

The options before [moves](#moves) covered shared descriptors:

| Option | Outcome |
|---|---|
| The read mount's own locks, with an unlock at `close` | A killed holder would block a waiter on its node for ever, since the waiter's descriptor keeps the inode. Remains as the fallback |
| The lock on a hidden second descriptor of the main mount | It ends early when the first is passed to another process |
| Replace every such descriptor before `fork`, `dup` and `sendmsg` | Exact, but `numpy.memmap` duplicates each file, and a fork would reopen them all while other threads use their offsets. Built later, without a move at `dup` |
| Replace an unshared descriptor at its first lock call | Chosen at first. Both descriptors are real, and the table's mutex and count of offset users exclude the library's other calls. A direct `read` of another thread at that instant could lose its offset |

A first design replaced each descriptor at its own `fcntl` lock. But `dup3` leaves a temporary number to close, and that close releases the record locks that the process
holds through other descriptors, as two SQLite connections do. The first record lock still moves all descriptors, since a close must release it.

A lock that bypasses the library keeps [the late end](bugs/client-read-mount-lock-ends-late.md). Shared `flock` locks are not in shared memory, so HDF5's lock costs an open on the main mount:
a cached file took 239 µs with a move, against 14 µs on tmpfs. Such a lock would have to become a holder in the daemon at every loss of the delegation, and follow moves,
mappings and revocations. The simulator covers none of the library's side, and a lock that ends early is worse than a slow one, so it was not built.

`fopen` has no fast path either (153 µs against 17). stdio reads inside libc, where the library cannot serve or exclude it, and a stream from `fopencookie` lacks
wide characters.
