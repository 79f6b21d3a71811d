# FUSE: kernel caches, mapped pages and the mount's lifetime

Trials ran on Linux 7.3 with libfuse 3.14.0, on a 32-core VM that others kept busy (load 17 to 34),
so only neighbouring figures compare. "Fake" is the real front end over an in-memory file system in
one process; "cluster" is three daemons on loopback. No older kernel was available.

## Problem

A FUSE round trip costs about 85 us, so every kernel cache is tempting. But the kernel cannot ask
whether its copy is current, and an invalidation can block, so a recall must never wait for one.

## Names and attributes: first no kernel cache

With both timeouts 0, each path component costs one LOOKUP, which the daemon answers from its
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

### Then a 20 ms timeout for directory entries

Plain FUSE trailed the peers on create, stat and remove, and most requests were LOOKUPs of
directories. Requests per operation on `a/b/c/FILE`, counted with `strace` on the daemon over 400
operations of one process:

| Operation | LOOKUP before | LOOKUP after | Other requests (unchanged) |
|---|---|---|---|
| Create and close | 4 | 1.98 | CREATE, FLUSH, RELEASE |
| `stat` | 4 | 1.72 | GETATTR |
| Open, read 4 KB, close | 4 | 1.99 | OPEN, GETATTR, READ, FLUSH, RELEASE |
| `unlink` | 4 | 1.80 | UNLINK, FORGET |

The caller does not wait for RELEASE and FORGET. The "after" column depends on the rate, since each
directory is looked up once per timeout. Tracing on a busy machine allowed only 180 to 380
operations a second; at 2,000 it should be below 1.1 (computed).

A node grants the timeout only while the entry and the parent's attributes are delegated to it (the
LOOKUP is also the check of the parent's search permission) and its lease outlasts the entry. It
answers `Recall` and `ReportHolds` only after the entry has expired. Attributes stay uncached, so
every call but an `O_PATH` open still reaches the daemon, and a dead daemon gives ENOTCONN.

The kernel starts the timeout when the caller runs again, not when we reply. The same thread's next
request proves that it has, so the usual wait is the timeout and 40 ms for clock ticks. Without such
a request the node allows 1 s. That is an assumption about the scheduler, and the manual says so.

Only reasoned about:

- Invalidating the entry. It needs the parent's inode lock, whose holder may wait for the recall.
- Exempting the node's own `rmdir` and `rename`, since the kernel updates its entry. One that fails
  with ENOTEMPTY ends the delegation and leaves the entry. So all mutations wait, those of the
  client library included, and only directories with 64 lookups in quick succession are cached:
  `rm -r` and a `mkdir` followed by a `rename` stay below that.
- A timeout of 100 ms saves few more requests, and more than doubles the wait.
- Timeouts for files and attributes would save the GETATTR of `stat` and `read`, but every `unlink`
  and every open for writing on another node would wait.
- `FOPEN_NOFLUSH` must be chosen at `open`, before the server knows of any lock, and a larger
  readahead needs root.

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
root can raise. `O_WRONLY` and `O_RDWR | O_APPEND` files stay direct, with 1 MiB requests.

Reads through the latter and through `O_DIRECT` keep the hazard. One flag makes both reads and
writes direct, and appends need it to be atomic. Failing such a read needs its destination address,
which FUSE does not send. `/proc/TID/syscall` has it, but needs the right to trace, and
`/proc/TID/maps` takes a lock that a page fault on this mount may hold (reasoned, not run).
`mount-wrong-answers.md` has the later fix.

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
zeros (computed, not run). At first gaps of up to 64 bytes were filled from the store under a
cluster-wide range lock, at 84 to 101 MiB/s. A plain `write` took no such lock, and
`test_writeback_keeps_simultaneous_writes_between_its_bytes` failed in both of two runs.

Now the write carries a bit mask. The chunk's primary holds back other writes to the file, waits for
the earlier ones to commit, fills the gaps from its copy and replicates whole blocks. A test fails
without either wait. The lock and its two round trips are gone; the new speed is not measured.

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
order. With 16 writers of 1 MiB on a 256 MiB daemon whose two peers were paused for 3 s, `statfs`
took 2.3 s, the rest of the pause.

Short writes would break programs, and pipes or anonymous memory would hide from the budget. So once
no buffer has returned for 100 ms, requests are read into mappings of unlinked files in `/tmp`,
whose pages leave the daemon until the write gets its turn. The same `statfs` then took 1.2 ms (one
run each). Each blocked write takes 1 MiB there, which is RAM if `/tmp` is a tmpfs. If the file
cannot be created, requests wait as before.

The stalled writes also held all of the client's transfer memory, so reads of up to a sixteenth of
it (at least 128 KiB) have a reserve. Larger reads and other writes still wait for the stall to end.
