# FUSE: kernel caches, mapped pages and the mount's lifetime

Trials ran on Linux 7.3 with libfuse 3.14.0, on a 32-core VM that others kept busy (load 17 to 34),
so only neighbouring figures compare. "Fake" is the real front end over an in-memory file system in
one process; "cluster" is three daemons on loopback. No older kernel was available.

## Problem

A FUSE round trip costs about 85 us, so every kernel cache is tempting. But the kernel cannot ask
whether its copy is current, and an invalidation can block, so a recall must never wait for one.

## Names and attributes: no kernel cache

Both timeouts are 0, so each path component costs one LOOKUP, which the daemon answers from its
delegations. The server checks modes itself, because `default_permissions` would add a GETATTR per
component. Node ids are file ids, so there is no node table. Only reasoned about:

- Cache entries and answer ESTALE when one is used after a change. The server cannot tell a path
  walk, which the kernel repeats, from `fstat` or `openat`, which must succeed.
- `FOPEN_NOFLUSH` on read-only files saves one of about six round trips of open, read and close. But
  FLUSH is what drops POSIX locks, and what announces the release of h5py's shared `flock`.

The kernel repeats a call after ESTALE only once, which is too few beside a loop of replacing
renames. Pinning every looked-up inode would tax all opens, so only the lookups of a thread that has
just got ESTALE pin. Wrong guess: that every call is repeated. `mkdirat` in a removed directory
returned ESTALE to the program, so a lookup in a freed directory now says ENOENT.

## File data: page cache or direct I/O

I built direct I/O first, with `FUSE_DIRECT_IO_ALLOW_MMAP` (Linux 6.6), and the page cache as the
fallback for older kernels. One process, alternating runs:

| | Direct reads | Page cache |
|---|---|---|
| Fake: open, read 48 KB, close (us) | 484, 95, 103 | 177, 163, 174 |
| The same, later | 478, 393, 359 | 571, 544, 458 |
| Cluster: the same (us) | 454, 860, 262 | 276, 453, 221 |
| Fake: 1 MiB reads (MiB/s) | 983, 1681, 1904 | 568, 484, 583 |
| Cluster: 1 MiB reads (MiB/s) | 762, 509, 1467 | 553, 487, 829 |
| Pages lost of 16,384, nine runs | 8, 7, 0, 8, 9, 11, 0, 5, 33 | 0 in all |

The small-read rows are within the noise. The last row decided. It reads a 64 MiB file of the mount
into a shared mapping of another, as `imread(out=memmap)` does, while a second process opens the
mapped file in a loop. My explanation: a direct read pins its destination pages, each `open`
invalidates the file's pages whether pinned or not, and the data lands in pages that no longer
belong to the file. No call reports an error. Remedies that I only reasoned about:

- `keep_cache` while the file is mapped: `mmap` of a direct file invalidates without asking the
  server, and another node's close needs an invalidation anyway.
- Cached reads only for processes with a writable mapping: the source may be opened first.
- A separate kernel inode for each mapping: processes on one node would stop sharing memory.

So readable files use the page cache, and `MAYFLY_FUSE_DIRECT_READS=1` selects the other design. The
price is a GETATTR per `read`, a copy, and READ requests of 128 KiB, the readahead limit that only
root can raise. `O_WRONLY` and `O_APPEND` files stay direct, with 1 MiB requests.

### The kernel's own revalidation is not enough

With `AUTO_INVAL_DATA` alone, two tests failed. An overwrite that kept size and mtime stayed
invisible to an open descriptor. Worse, a *new* descriptor hit a false end of file after another
node had extended and closed the file, if a local process was writing: the kernel ignores an
attribute reply when a write completed since its request. The server now compares inode versions at
GETATTR and OPEN, and invalidates and extends before it replies.

FUSE cannot notify a size. A STORE of 0 bytes at the end did nothing (wrong guess). Storing the true
last byte could overwrite a store into a mapping. A STORE of one byte from a null pointer works: the
kernel extends the file and then fails the copy. That order is not documented, so
`test_local_writers_do_not_hide_another_nodes_growth` guards it. Nothing similar shrinks a file, so
after another node's `truncate` the kernel's size can lag while local writes go on.

## Writeback of mapped pages

Two nodes that store into one page would erase each other's bytes, so a writeback is a three-way
merge against the page that was served. What must be remembered of that page:

- A zero page, as in every new `numpy.memmap`, is known from its checksum.
- If the store still matches the checksum, it holds the served page.
- If two nodes changed opposite sides, the served page is a prefix of one version and the rest of
  the other. Trying each split against the checksum finds it, so slabs never need a copy.
- Other patterns need a copy, kept first in, first out. Without one: EIO, and the file is marked.

Checksums cost 0.2% of the mapped bytes. When they fill their budget, the oldest MiB is invalidated,
which writes it back, and then forgotten. A 4 GiB sparse mapping works with 512 KiB of checksums.

Writing only the differing bytes would be 524,288 writes per MiB for small `uint16` values over
zeros (computed, not run). So gaps of up to 64 bytes are filled from the store under a cluster-wide
range lock. That data then goes at 84 to 101 MiB/s on the cluster. A plain `write` takes no such
lock; a masked write at the primary would close that window and save three round trips.

## The mount's lifetime

`auto_unmount` unmounts only if opening the mount fails with ENOTCONN at the moment its socket
closes. With a daemon that outlived the supervisor by 100 ms the mount stayed (one trial). In the
3.14.0 source that open runs as root, whom another user's mount refuses with EACCES, so it should
never work for ordinary users (read, not run). A forked watchdog replaces the waiting `fusermount3`.
Its first version died with the process group before it reached `setsid`: on two contended cores, 6
of 23 runs left the mount. The supervisor now waits for it: 0 of 600.

A daemon that dies during an invalidation does not die: that thread waits uninterruptibly for a page
whose READ nobody will answer, and keeps the device open. I saw the reader and the thread stay in
state D until the connection was aborted. So the thread has a private descriptor table, and the
watchdog aborts the connection when the daemon's pipe closes. That needs fusectl mounted, or root.

My mistake there: the thread posted its completions to the executor, which runs callbacks on the
posting thread, so they sent on sockets that the thread did not have. It showed as stalls of 0.5 s.
The thread now exchanges messages with an I/O thread.

## Request buffers

Every read of the device needs room for a 1 MiB write. Writes of up to 64 KiB are copied out, and
larger ones keep their buffer. When all buffers are kept, requests wait in the kernel in arrival
order, so on a small daemon a stalled write delays other calls on that mount. Only reasoned about:
short writes break programs, and spilling to pipes or files hides memory from the budget.
