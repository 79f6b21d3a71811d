# The mount's wrong answers

Five faults were documented as limits of FUSE. The explanations below come from the source of Linux
6.12, and the trials ran on Linux 7.3 on a busy machine. No older kernel was available.
`page-refresh.md` and `kernel-size.md` have later fixes for what remained.

## Reads into a shared mapping lost pages

A direct read pins its buffer. `invalidate_inode_pages2` ignores pins, so the bytes can land in pages
that no longer belong to the file. Every `open` invalidated, and so did every lookup or `stat` that
brought a new size or mtime. The three new tests with `O_RDWR | O_APPEND` all failed.

The tests with `O_DIRECT` found something worse: **the daemon deadlocked.** With `FUSE_ASYNC_DIO`, the
thread that writes a reply dirties the buffer's pages, for which it locks them. The stacks showed it
in `folio_mark_dirty_lock`, and the lock's holder in `fuse_launder_folio`, waiting for a writeback
that only that thread would have read. The capability is now off, which makes `io_submit` with
`O_DIRECT` synchronous.

The fix has two parts.

**No invalidation for this node's own activity.** This also protects transfers that the daemon cannot
see, such as a read from another file system.

| Source of invalidations | Now |
|---|---|
| `open` | Always `FOPEN_KEEP_CACHE`. The daemon drops the pages after the last close instead. Keeping them only while the file is open for reading and writing leaves a race: an earlier opener invalidates whenever it next runs |
| A new version of the inode | The inode counts registrations of writers, and truncates. If neither count has changed and this node was the only writer, the pages are current |
| A reply with a new size or mtime | The daemon first sends an invalidation of no pages. That raises the inode's `attr_version`, so the inode ignores the reply, while `stat` still reports it. A kernel that does not raise it invalidates as before |
| Locks | Revalidate by the same rule |
| `read` and `fsync` of a preloaded process | Go through the kernel. I had missed these, and the test failed under the library once it made both calls |

**Reads from the mount never pin a mapping of it**, since another node's write must still invalidate.

- The kernel completes a short `O_DIRECT` read through the page cache. So while a file may be mapped,
  the daemon answers with 0 bytes, and the program gets the right data.
- `O_RDWR | O_APPEND` needs `FOPEN_DIRECT_IO` for atomic appends, which has no such fallback. The daemon
  reads `/proc/TID/maps` and `/proc/TID/syscall` on another thread, and refuses a buffer in a mapping.
  If it may not read the second, it returns `EINTR` after any writeback: a pinned page is dirty, so it
  is written back before it is dropped. That misses a writeback that is still in the kernel's queue,
  and has no test, because this machine does not enforce Yama.

Dropping the pages after the last close costs a thread hand-off. On an idle 32-core VM, 16 processes read
22,700 small files a second through FUSE (21,300 to 25,500 in six runs), against 24,400 (23,300 to
26,400) with the kernel's invalidation at `open`.

Ignored replies broke `lseek(SEEK_END)` twice, and the differential test found both. Only a reply can
shrink the kernel's size, and the lookup before each `open` had done that unnoticed. A file that
another node has shortened now loses the protection until its last close.

Only reasoned about:

- Updating pages in place with `FUSE_NOTIFY_STORE` would cover every kind of pin, but must read all
  cached pages again at each change. MPI-IO revalidates at every read.
- Failing the direct reads that overlap an invalidation. The pin starts before the request arrives,
  so reads into private memory would fail too.
- Taking an unchanged dirty page as the sign of a pin. Storing zeros over zeros looks the same.

**Not fixed:** a transfer that the daemon cannot see loses pages if another node writes to the same
file meanwhile. FUSE reports neither `mmap` nor pins, so the daemon can neither avoid nor detect it.

### A second attempt

An `O_DIRECT` read of 8 MiB from another mount filled a mapping, on Linux 6.18, while a thread repeated:

| On another node | On the mapping's node | Runs of 10 that lost data |
|---|---|---:|
| Nothing, a read, or `chmod` | `stat` | 0 each |
| A write outside the mapped range | Nothing | 0 |
| The same | `stat` | 5 |
| An `open` for writing, and no write | `stat` | 10 |

The manual had named only writes. The kernel's source shows why the daemon cannot tell:

- `fuse_reverse_inval_inode` and `fuse_change_attributes` both call `invalidate_inode_pages2`, which
  "ignores the folio's refcount" (`mm/truncate.c`). Only a page that is dirty again survives, and it is
  locked and unmapped from its writeback until it is dropped.
- `mm/gup.c` calls a pinned write to such a mapping "fundamentally broken". Since 6.5,
  `writable_file_mapping_allowed` refuses long-term pins, as of RDMA, and admits short ones.

Every remedy that I found (reasoned only) narrows the loss and leaves some:

| Remedy | Cost, and what remains |
|---|---|
| Drop only the pages whose stored contents differ from the recorded checksum | Each `open`, `stat` or `read` reads all recorded pages again while others write: quadratic for a job that maps one slice at a time, and for parallel HDF5. A page that two nodes share is still dropped |
| The same, only for pages that `/proc/PID/pagemap` shows as mapped | A cached page can be mapped and pinned between the scan and the drop, without any request |
| The inode logs the ranges that writers have published | The log is bounded, so a node that is too far behind drops everything, as in a large job it would be |
| `POSIX_FADV_DONTNEED`, which spares pinned pages | It spares all mapped pages, and the daemon would need a descriptor on its own mount |

## `ESTALE` after another node moved a directory

`d_splice_alias` moves a directory's one entry when a lookup finds its inode under a new parent.
`__d_unalias` only tries the rename mutex, and returns `ESTALE`. Reading it showed a second error:
`ELOOP` if the kernel's outdated tree has the new parent below the directory.

The earlier guess was that node ids that depend on the parent break `getcwd` after a local rename. That
holds only without a table. The daemon now records the entry of each directory node, follows the
kernel's own renames, and gives a directory that has moved otherwise a new node id. The promise
checker, the differential test and the preload library lost their allowances and retries.

The table is bounded, so a directory that it has forgotten behaves as before. The price is that a
process inside the moved directory keeps the old node: a lookup of the new path used to repair its
`getcwd`, and no longer does.

## `getcwd` after a preloaded rename

Confirmed: the library left a rename to the kernel only if its mirror knew the source as a directory.
The entry's primary now refuses directories on that path, which costs files no extra message.

## Locks on directories

`fuse_dir_operations` has neither `flock` nor `lock`, so `fs/locks.c` locks locally and no server can
know. It does have `ioctl`, through which the preload library takes the lock in the store; `RELEASEDIR`
ends it. `fcntl` locks on a directory can only be shared, so they never conflict.

## Open file description locks

The owner of an `F_OFD_SETLK` lock is the address of the kernel's `struct file`. `fuse_setlk` sends it
like a process's, with no flag, and the lock ends with `RELEASE`, which follows `close` in the
background. Directed tests showed two wrong answers; a test on real daemons failed with the first.

| Wrong answer | Fix |
|---|---|
| Another node still saw the lock after `close` had returned | As for `flock`, a conflict asks the holder's node to wait for a release that it expects. A refused `fcntl` lock now costs three round trips, not one |
| A new descriptor with the same address inherited the closed one's ranges until its own close | A request through another handle first waits for that release |

The handle cannot be the owner, as it is for `flock`: a process's locks span its descriptors. A release
is expected for 1 s after a `FLUSH` by anyone but the owner. A process whose child closes an inherited
descriptor looks the same, so it can lose that second. A `RELEASE` that is overtaken by the next open's
lock request *and* is over 1 s late would still be missed. Tagging each range with its handle at the
primary would close that, but splits the ranges that `F_GETLK` reports (reasoned only).

## A create that loses a race

The kernel sends `CREATE` after a failed lookup, and leaves the mode check to the server. If another
node had created the name in between, the daemon opened, and even truncated, a file whose mode forbade
it. The file system's fallback now checks the mode first. Answering `ESTALE` would have been shorter,
but the kernel retries only once. The preload library already created exclusively and then checked.

## `sendfile` and `splice`

`fuse_splice_read` calls `filemap_splice_read` without the `GETATTR` that `read` sends. It needs no
daemon for cached pages, so no protocol can make it exact while a daemon is paused. Only reasoned about:

- A close that waits for each reader's invalidation costs a message per reader, and the invalidation
  can wait for writebacks that need the same protocol.
- Direct I/O for readers would refuse `imread(out=memmap)`. I had taken it for exact, but
  `fuse_splice_read` uses the page cache for `FOPEN_DIRECT_IO` too, until a patch of May 2026. On Linux
  6.18, `sendfile` from an `O_RDWR | O_APPEND` descriptor stayed stale even after a `read`.

The preload library already called `fstat` first. For other processes, the daemon now revalidates its
read-only files every 250 ms.

That polling caused a wrong answer of its own: one run of the differential test got the size from before
another node's truncate at `SEEK_END`. Any notification makes the kernel ignore a `GETATTR` reply that is in
flight, and only that reply can shrink the file. Skipping files that had already shrunk was not enough, since
the truncate can also come between the poll's query and its invalidation. Sixteen processes that truncate and
seek for 15 s got 3 wrong sizes in 93,185 rounds. The polling now ends at a file's first `read` or seek, which
leaves only that first call exposed. Making the truncate wait for the invalidation was only reasoned about: the
invalidation can wait for a page whose `READ` waits for that truncate.

## A request that overwrote another

One run under ThreadSanitizer hung in a `read` for ever, and its daemon had reported a race. While stalled
writes hold all buffers, requests go into a temporary file, which only a write keeps for itself. A large
`READ` left it for reuse, and also passed the device to the next thread, which read into it. The first
request was lost and the second handled twice; a `WRITE` with `O_APPEND` could have been appended twice.
That thread now keeps the device. `NextRequestDoesNotOverwriteALargeReadDuringAStall` fails without it.

My first guess was a livelock between the test's page faults and the invalidations. The reader's count of
context switches did not move, which ruled that out. The test's timeout could not interrupt the call either,
so a watchdog now ends such a worker.
