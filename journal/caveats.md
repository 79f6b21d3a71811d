# The caveats, compared with NFS and Lustre

A caveat may stay if it is an error, or a relaxation that other network file systems have too. Earlier claims about
NFS were from memory. These are from the sources of Linux 6.1.197 (`fs/nfs`, `fs/lockd`, `fs/nfsd`) and of Lustre
874bfb6070 (`lustre/`). Neither was run, and the verdicts are model-labelled. A dash means not checked.

Lustre keeps pages and sizes coherent with extent locks, so it lacks most of the close-to-open relaxations. Those rest on
NFS alone, which is the model that the store promises.

## Fixed

| Caveat | NFS | Lustre | Now |
|---|---|---|---|
| A deadlock of `fcntl` locks waited for ever | `nlmsvc_lock` and `nfsd4_lock` pass on the server's `EDEADLK` | `ldlm_flock_deadlock` | `EDEADLK` |
| `seekdir` skipped or repeated entries after a change | A position is the server's cookie (`nfs_readdir_use_cookie`) | A position is a hash of the name (`llite/dir.c`) | Resumed; [`EINVAL`](bugs/mount-seekdir-fails-after-change.md) without spare memory |
| `utimensat` dropped the `atime` | `nfs_setattr` sends it | `ll_setattr_raw` sends it | Stored. pjdfstest has 12 failures fewer |

### Deadlocks

| Option | Verdict |
|---|---|
| A graph of waits on one node | Not built: every contended lock would send it two messages, and it would need a failover |
| The search in the inode's primary, as Lustre does it | Not built: a cycle over several files spans shards, and queued waiters have sent no request |
| **A probe from node to node, after a wait of 1 s** | Built. A shorter wait costs one map entry and no message |

Only the first waiter of each queue probes, so a probe must also report a cycle that it merely runs into. It follows the
cycle twice. With one pass, a wait that was interrupted and its reverse that began later look like a cycle; the planted
bug `lock_cycle_not_confirmed` shows that. A fixed limit of edges, such as Linux's 10, would leave long cycles waiting,
and without one a chain of n ranks costs n^2 calls a second. So the limit is 16 and doubles for every second, fourth,
and so on, of the probes. The test finds a cycle of 100 within 20 s.

FUSE does not say whether a lock is an `F_OFD_SETLKW` one, for which Linux skips the search. Lustre's
`ll_file_flc2policy` does not distinguish them either. Before it returns `EDEADLK`, the daemon reads the
command from `/proc/TID/syscall`.

### `seekdir`

| Option | Verdict |
|---|---|
| Positions that are hashes of names | Not built: shards keep entries in the order of names, and a listing takes unavailable shards last |
| **Remember the names that a stream has returned** | Built as hashes, within spare memory, for the seeks that the next option refuses |
| **An index, with a sum of the hashes of the names before it** | Built. It is right if the same names precede the index, and an error otherwise |

`ESTALE` was the first choice of errno. The mount takes that for a removed directory, so the listing ended silently.

## Relaxations that remain

| Caveat | NFS | Lustre |
|---|---|---|
| A writer's `stat` lacks other nodes' unflushed writes | Yes: `nfs_getattr` uses attributes for 3-60 s, and other clients' dirty pages are unseen | No: `ll_glimpse_size` |
| Overlapping writes interleave | Yes: `nfs_file_write` takes only a local lock | For a write over several stripes, which proceeds one stripe at a time (`lov_io.c`) |
| Directory times lag by 1 s; a cached name by 40 ms | Yes: 30-60 s (`NFS_DEF_ACDIRMIN`) | No: a revoked lock calls `d_lustre_invalidate` |
| A directory's link count is 1 | If the server has no count (`nfs_fhget`), or passes on such a 1 | Above 65,000 subdirectories; `osd_ref_add` notes that tools understand it |
| Reads leave the `atime` | The client never sets it (`S_NOATIME`) | Under `noatime`; otherwise lazily (`mdd_atime_diff`) |
| `SEEK_HOLE` finds no hole | Before version 4.2 (`nfs_file_llseek`) | With a server that lacks the call (`osc_io.c`) |
| FIFOs and sockets are local | Yes: `init_special_inode` | The same |
| A listing is no snapshot | Yes: it is read in pages | The same |
| `flock` on a directory is local | Yes: `nfs_dir_operations` has no `flock` | Nor has `ll_dir_operations` |
| `sendfile` and `splice` are close-to-open | Yes: `generic_file_splice_read`, over a cache that is revalidated by timeout | No: they use the ordinary read |
| The offset after an append; a split append of over 1 MiB | Yes, and the bytes too: `nfs_file_write` fetches the size without a lock | No: `vvp_io_write_lock` |
| `getcwd` and `..` after another node's rename | Yes: `getcwd` reads only the dentries | The same |
| Zeros that pad a page, during another node's truncate or extension | Yes: `nfs_read_completion` zeroes what a short read lacks, and `nfs_update_inode` raises the size before pages are dropped | No: extent locks and `lli_trunc_sem` |
| Mappings are close-to-open | Yes: they are revalidated at `mmap` and in `do_setlk` | No: `ll_page_mkwrite` takes a lock |
| A transfer into a page that is dropped is lost | For remote changes: `nfs_invalidate_mapping` drops all pages | `docs/semantics.md` compares each event |
| `statfs` is an estimate | No: it asks the server | It is cached, and skips silent servers (`lazystatfs`) |
| `--write-behind` | The default: errors arrive at `close` (`nfs_mapping_set_error`) | The default (`lli_async_rc`) |
| No inotify event for another node's change | Yes: the client has no `fsnotify` call | The same |
| Preload: handlers run after a call | Yes: waits are `TASK_KILLABLE` | – |

## Errors that remain

| Caveat | Error | NFS or Lustre |
|---|---|---|
| `fallocate` reserves no space | `ENOSPC` later | Both reserve it. NFS before 4.2 refuses the call |
| A revoked lock; an unlinked file that is lost in an eviction | `EIO` | `NFS_LOCK_LOST`; only the unlinking client keeps a file (`nfs_sillyrename`) |
| A damaged file, or a merge without its copy | `EIO` | Both report a failed writeback to the writer only |
| SQLite in WAL mode and LMDB on a second node; over 4,096 ranges | `ENOLCK` | – |
| One user; devices, extended attributes, `O_TMPFILE`, `RENAME_EXCHANGE`, `ioctl` | `EACCES`, `EPERM`, `EOPNOTSUPP`, `EINVAL`, `ENOTTY` | – |
| `O_APPEND` descriptors and mappings; `fstat` of an old unlinked FIFO; a directory that moved | `EINVAL`, `EINTR`, `ENODEV`, `ESTALE` or `ENOENT` | – |
| Preload: a raw call on a placeholder; an invalid address; `/proc/PID/fd` | `EBADF`; `SIGSEGV`; a failed `open` | |
| C API: a parent's file after `fork`; a dead daemon | `EBADF`; `ENOTCONN` | |
| S3: keys that are no paths, unsupported operations, a changed download | 4xx, 501, or a short body | |

## Neither

These are silent, and have no counterpart. None changes a file's bytes or names.

| Caveat | Why it stays |
|---|---|
| `st_blocks` counts holes; NFS and Lustre report the servers' figure | An exact count needs a request to every node for each `stat` of a large file, and a low one makes `tar --sparse` and `cp` skip data. With a high one they read the zeros, so copies are right but dense, and `du` is too high. Staging finds holes without it. `SEEK_HOLE` alone would gain nothing, since those tools first look at `st_blocks` |
| `d_ino` of `..` is the root's in a directory that the mount's table has forgotten | It needs over 2,000 cached directories and ends at the next lookup. `stat("..")` does not use it |
| Preload: `F_GETFL`, `dup` and `close` as raw system calls on a placeholder | The kernel cannot refuse them. Reads and writes on the result fail |
| Preload: no inotify event for a read, or for a watcher without the library | The kernel has no call that raises one. Such a watcher sees the node's preloaded processes as NFS shows other nodes |
| Preload: a killed process's sizes and shared locks end just after its exit | Readers poll the writer's node for the size anyway |
| S3: a file from the mount has an ETag that is no digest; symlinks are not listed | S3's own multipart ETags have that form and are no digests either |

## The mount's tests on old kernels

CI runs a selection in guests, since emulation is slow. Nine modules were run whole once, at `e5e4280` with the queue of
`6088116`: those for names, links, directory times, data, locks, cached entries, sizes, mappings and damaged files. That took
35 minutes for each kernel. Of 125 tests, 121 passed on 5.10 and 120 on 6.1.

| Failure | Finding |
|---|---|
| 6.1: under a lock, a node with an `O_RDWR` descriptor got zeros from the middle of a page on | A wrong answer. It recurred in 3 of 9 runs at `0d3f5d2`, and in none of 8 with the rewritten handling of padding that became `552e72f`. The cause was not isolated. CI now runs that test in both guests |
| Both: the four tests of damaged files | The program that damages the file got `SIGBUS`, which is the documented error. Probably a writeback failed while it was still storing, which the tests do not expect |
| 5.10, in a further run: `test_fallocate_modes` | `EOPNOTSUPP`, probably the kernel's for `ZERO_RANGE` |
