# The read mount

## Problem

A repeated `open`, `read` and `close` sent 9 FUSE requests, and the main job makes up to 600 million. Descriptors must stay real:
[placeholders](real-descriptors.md) caused a long list of bugs. In an earlier experiment, cached names gave 16 thousand slabs a second,
`FOPEN_NOFLUSH` 34 thousand, and a connection without OPEN, FLUSH and RELEASE 340 thousand. That setting covers a whole connection, and
writers need those requests. So there is a second one, on which the library opens `FILEID.VERSION`.

## Where it is mounted

| Option | Verdict |
|---|---|
| In the state directory, for the store's life | Not built: a second mount to supervise and clean up, which containers do not see |
| There, and detached at once | Not built: a kill between the two steps leaves a mount that no process guards |
| `fsopen` and `fsmount` | Not built: they need root |
| **Over the main mount's directory, just before that mount, and detached at once** | The watchdog guards it already. Clients get an `O_PATH` descriptor of its root |

A detached mount has no path for `umount -f`, which led to the [watchdog's new way](bugs/mount-dead-daemon-leaves-reader-blocked.md) of ending a connection.

## Handles

No request tells whether an inode has a descriptor. So each LOOKUP gets a fresh node id and an ordinary read-only handle, which lasts until FORGET.
Every promise about open files then holds without new protocol. Dropping the name makes FORGET follow the last descriptor or mapping. A node loses
its name when its file is recalled, changes or is locked, after 60 s, and beyond 16,384 nodes or a thirty-second of the RAM tier.

A recall first drops the name and, if the kernel then has no inode, waits for the FORGET. Otherwise each unlink of a file that was read would
make an orphan. That wait ends after 20 ms, and a LOOKUP fails after 50 ms, since it holds the directory lock that the drop needs. Both timeouts only
select the slower path.

## A later writer

Without OPEN there is no `FOPEN_DIRECT_IO`, so the kernel's own `read` uses the page cache, with its [padding](bugs/mount-cached-read-returns-padding.md).

| Option | Verdict |
|---|---|
| Fail reads once the file has changed | A follower that works without the library would break |
| A second `PageCache` | Most of it serves local writes, and it invalidates the last page before it waits for that page's readers |
| **`NodePages`** | The size rises only after `POSIX_FADV_DONTNEED` has dropped the last page, which proves that no `read` holds it. No READ ends before the size |

A race of followers and an appender passed without that wait too, so a test holds the page in a pipe instead. The proof fails for a mapped page; after 5 s that page is invalidated. The size is raised by a notification, because a GETATTR would invalidate the new last page unseen.
Zeros beside a shrinking truncate remain possible, as on a local disk.

## Mappings use the main mount

The first plan was to map these descriptors. But two inodes share no pages, and a store sends no request. So `numpy.memmap(mode="r")` would miss the stores of a later
`mode="r+"` on the same node. Nothing tells in advance that no writer will come. The main mount therefore has an unlisted directory of file ids, whose names the
kernel caches. Through it a mapping costs an OPEN and a RELEASE, and before Linux 5.16 a FLUSH. That misses the aim of a mapping without requests.

To make those opens cheap, the main mount **retains** the size and pages of an unchanged file for 5 s after its close. A further open then neither loads
the size through a private thread, nor loses the readahead of a neighbouring slab. By reasoning, the size can then be wrong in one case: a LOOKUP from before a change of the
size stalls across an open, a close and the inode's eviction, and resumes during the next LOOKUP.

One process maps 8 neighbouring slabs of 50 KB in each of 256 remote files by id: open, `mmap`, `close`, loads and `munmap`. Three alternating runs on Linux 7.3 with a load
of 70 on 32 cores; the second build also had a cheaper executor, which changed the same loop with `O_RDWR` by under 15%.

| | Median, µs | Mean, µs | Daemon's CPU with polling, µs |
|---|---|---|---|
| Dropping at the close | 486, 444, 487 | 550, 502, 617 | 837, 848, 804 |
| Retaining | 126, 132, 118 | 175, 177, 162 | 275, 254, 254 |

That loop takes 1.3 ms with `O_RDWR`, spread over the open, the close and the faults. Registering the writer only at its first write was not built.
A store sends no request, so the node would have dirty pages that neither a checkpoint, nor another node's open, nor the report of its death knows of.

## Locks

The daemon serves them, since a lock in the kernel would not reach other nodes. Without FLUSH and RELEASE, one ends at its unlock or at FORGET: late, never early.
`locks_remove_flock` would send an unlock at the last close, but only for an inode that has a lock in the kernel's own list.

## Wrong guesses

- **A private `close` is harmless without FLUSH.** Linux 5.10 takes the inode lock first, and `lseek` holds that during the GETATTR that was waiting for the close.
- **A close that concerns no other node needs no round.** The sender's own read mount must follow it too; a mapping got `SIGBUS`.
