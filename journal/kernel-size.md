# The kernel's size of an open file

This design was removed; see [page-cache-correction.md](page-cache-correction.md).

Trials ran on Linux 7.3 on a busy machine, and under emulation on Debian's 6.1 and 5.10. The
explanations come from the source of 6.1.

## Problem

`read`, `SEEK_END`, `sendfile` and appends use the size in the kernel's inode, never the one in their
own reply. The inode adopts a reply only if nothing has changed it since the request, and whenever the
caller next runs. So of two concurrent replies the older can win. With six `stat` or `fstat` loops on
the reading node, 2 and 10 of about 1,200 opens after another node's truncate and close got an old size
or zeros beyond the end. The offset after an append under a lock was always wrong: a lock revalidated
only files with cached pages.

## Decision: replies never change the size of an open file

The server keeps bounds of the kernel's size (`KernelSize`). It moves the size itself before it
replies, and voids every reply with another size by an invalidation of no pages. For a file that is not
open it records the range of the sizes that it has replied, and the open compares that range.

| Direction | Means |
|---|---|
| Up | A STORE of the last byte from a null pointer. It now follows the invalidation: the other order showed the zeros in the old last page as data |
| Down | A short READ, which the kernel takes as the end of the file. The daemon causes one through a descriptor of its own mount, and checks the result with `statx(AT_STATX_DONT_SYNC)` |

A short READ is void too if the inode changes meanwhile, so the server repeats it. Other requests for
the file wait for the same result, and so do direct writes, so the competition ends.

Replies and notifications for each operation, counted with `strace` over 200 operations, are the same
before and after:

| Operation | Replies | Notifications |
|---|---:|---:|
| Create, write, close; the same with `O_TRUNC` | 5 | 0 |
| The same with `O_RDWR` | 5 | 2 |
| Open, read, close, also after another node's overwrite | 6 | 1 |

The same races then gave no wrong result in 3,215 rounds. Polling for `sendfile` no longer ends at a
file's first `read`, because it can no longer void the only reply that shrinks.

Only reasoned about:

- Repeating a private `fstat` until the inode adopts its reply. A changed size drops all pages.
- `FUSE_EXPLICIT_INVAL_DATA` keeps the pages, but excludes the GETATTR before each `read`, needs Linux
  5.2, and does not cover SETATTR.

## Deadlocks that the first trial had

It ran all calls on the one thread that also sent notifications.

| Hazard | Now |
|---|---|
| Before Linux 5.16, `close` takes the inode lock. `SEEK_END` holds that lock while its GETATTR waits for the same thread | A pool of threads, of which `close` and `fsync` get half, and for which no request under the inode lock waits |
| The thread of a killed daemon flushes its descriptors while it still has the device, so nobody answers and nothing aborts | Two descriptor tables: one has the device, the other the files |
| RELEASE waited for a refresh, which waited for writebacks. Both count against the 256 background requests | A handle is borrowed only for a call to the store |
| A truncate holds writebacks back until its reply, and its preparation waited without a limit | It gives up after 2 s, and the kernel drops the pages |

## `O_RDWR | O_APPEND` and `mmap` before Linux 6.6

Such a descriptor needs direct I/O, because the page cache splits an append at the end of a page that
it lacks, and no request says that a second part follows. Those kernels refuse its shared mappings with
`ENODEV`. Using the page cache there would turn that error into appends that interleave silently. So
the preload library maps the file through a second descriptor. Closing that one would release the
process's `fcntl` locks, so a child that shares only the memory opens it.

## Parallel direct writes deadlocked with the private opens

Once a write waited for the old last page to be dropped, the checker's `checkpoint` mix hung within 10 s in 8 of 9
runs. The kernel's stacks showed the daemon in `fuse_file_cached_io_open`: a cached open waits until no parallel
direct write is in progress, and that write's reply waited for the open. Any wait for the file's update lock could
close the same cycle, so the new wait had only made it frequent.

| Option | Verdict |
|---|---|
| Open the private descriptor with `FOPEN_DIRECT_IO` | Not built: loading a page needs a cached one |
| Do not set `FOPEN_PARALLEL_DIRECT_WRITES` | Built first. Eight processes that overwrite one file through FUSE fell from 1,413 to 430 MiB/s |
| Set it only while the file has no readers and no pages, and hold a private descriptor from the first reader or shrink on | Built. Until then a write waits for no update, and afterwards no write is parallel |

## The link count of an inode that ignores attributes

Such an inode misses other nodes' links and counts its own unlinks, and `vfs_link` refuses at 0. A lookup now
checks the count if it is above the last one that was checked, or if the node has removed any name since. It repairs
it with a private GETATTR that repeats the kernel's own size and mtime. That comes from `SEEK_END`, whose inode lock
keeps writes from voiding the reply, and other replies for the file wait up to 10 ms. Reporting a huge count instead
would lose `IN_DELETE_SELF` (reasoned only).
