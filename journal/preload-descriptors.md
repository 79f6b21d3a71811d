# Descriptors of the preload library

[Real descriptors](real-descriptors.md) have since replaced this design.

## Problem

The main job opens a file, reads 48 KB and closes it, hundreds of millions of times. `open` must
return a descriptor that stays right in every call that the library does not serve. A descriptor of
the mount does, but costs a FUSE request for each path component, the open and the close.

## Options

1. **Real descriptors.** The kernel opens the file. At the first read or write an ioctl fetches the
   daemon's handle, and I/O goes through shared memory with it. The offset stays in the kernel.
2. **Placeholders.** `open` duplicates an `O_PATH` descriptor of a closed socket (later of an inode
   of the mount, see `preload-compatibility.md`). A call that needs
   the kernel first turns it into option 1.
3. Made-up descriptor numbers (only reasoned about): they break `select` and the lowest-number rule,
   and cannot become real under the same number.

Microseconds for one process on a cached file, 8 local nodes, range of three alternating runs of
0.3 s. The machine was shared (load average 29 on 32 cores).

| | tmpfs | FUSE | Real | Placeholder |
|---|---|---|---|---|
| `stat` | 1.6-1.8 | 191-213 | 1.3 | 1.1-1.3 |
| Open, close | 2.9-3.2 | 288-327 | 212-294 | 3.5-4.1 |
| Open, read 48 KB, close | 7.0-7.6 | 491-528 | 400-453 | 5.3-6.5 |
| The same with a shared `flock` | 7.4-9.0 | 960-1019 | 846-954 | 891-953 |
| Outside the mount: `read` | 0.28-0.35 | | | 0.28-0.32 |
| Outside the mount: `stat`, relative path | 1.1-1.3 | | | 3.0-3.5 |

Placeholders are the default. Option 1 costs little code, since placeholders end in it, and stays as
`MAYFLY_REAL_DESCRIPTORS=1` for programs that make system calls directly.

HDF5 takes a shared `flock` at every open, which at first materialized the descriptor. Sending the
lock through shared memory was expected to help a lot. It only draws level with FUSE: locking and
unlocking are two replicated mutations. That row needs shared locks under a delegation.

## What each call pays for safety

Single measurements: blocking and restoring signals 0.43 us, `getpid` 0.17 us, `fstat` 0.43 us.

- Blocked signals let a handler write to the same descriptor or `longjmp` out, with ordinary locks.
- `getpid` detects a child of `vfork`, whose `dup2` and `close` must not change the parent's table.
- A `statx` of the descriptor detects a number that was closed unnoticed and reused. Without it a
  write would go to the wrong file.
- A relative path takes its start from a `statx` too. A cached `getcwd` would be wrong after another
  node renames the directory. This is the last row's 2 us.

## Mistakes and surprises

- Reopening by path fails after a rename, and for a file created with mode 0444. The mount therefore
  opens a file by id under a 256-byte name, which no entry can have.
- Materializing closes a temporary descriptor, which would drop the process's `fcntl` locks on that
  file. So a file that the process has locked gets no more placeholders.
- Writes at first did not update the kernel's size if only preloaded processes had the file open,
  because the library refreshes it before `mmap`. `FIONREAD` then returned -1. Every extending write
  to a file that the kernel has open now updates it, at the cost of a thread hand-off.
- The POSIX tests found that closing a duplicate must publish writes too, as `FLUSH` does.
- The differential test found that the kernel, not the server, decides the errno when a rename's
  paths contain each other. Every refused rename is now repeated on the mount.
- It also found `ESTALE` from those renames. The kernel learns that a directory has moved only from a
  lookup, and `stat` no longer reaches it. The library looked both paths up and retried once, until
  the mount removed the cause (`mount-wrong-answers.md`).
