# Paths in the mirror

## Problem

The kernel may [cache no names](bugs/mount-starved-caller-resolves-old-name.md), so each name of a path costs a FUSE request. A `stat` of
`a/b/c/FILE` sent five, and tifffile calls `lstat` for every prefix. An earlier library resolved paths itself, and
[was removed](real-descriptors.md) because it ignored later mounts, read-only bind mounts and changes of the user.

## Design

The mirror has two tables: names, by their directory and a hash of 128 bits, and the attributes of files without a writer. `FileCache`
publishes what it installs as delegated, and withdraws it before it answers a recall. The library walks the tables under the node's lease.
At the first missing entry it sends the rest of the path in one shared-memory request.

The library does not model the process's view of the file system. It asks the kernel on each call:

| Question | Check | Cost |
|---|---|---|
| Does the path still lead to the store, may this process use it, and how does it see the owner? | `statx` of the mount point or the starting directory, with `AT_STATX_DONT_SYNC` | 0.2 to 0.5 µs |
| Is anything mounted below it? | `ppoll` of the mount table, which is read again after a change | 0.2 µs |
| Is it the same mount table? | The mount id of that `statx`. Before Linux 5.8, wrappers of `unshare` and `setns` | None |

Symlinks, `..`, refused permissions, `access` for writing or executing, and a store with any submount go to the kernel. So does a `stat` of a
file that is being written and is open on the node, because that GETATTR also updates mappings. A missing name has no delegation: it costs one request.

## Options

The rejected ones were reasoned about, not built.

| Option | Verdict |
|---|---|
| Names in the table instead of hashes | It needs a length limit or 256 bytes for each entry. A file now takes 112 bytes |
| Wrappers of `chroot`, `setuid` and their kin instead of the `statx` | Saves a quarter of a `stat`, but a direct system call would bypass them |
| Each thread polls without a lock | A poll consumes the event. A thread could miss its own `mount` while another has yet to record it |
| A miss only fills the mirror, and the kernel repeats the call | A missing name would cost two round trips between nodes, and an unreachable one two timeouts |
| `fopen` on [the read mount](read-mount-opens.md) | stdio reads inside libc, so each read and its `fstat` would still send a GETATTR. The library could also not move the descriptor for a lock while another thread reads the stream |
| Shared `flock` locks in shared memory | Not built for lack of time. The daemon would have to adopt them at each withdrawal, before a recall or an eviction takes effect |

A descriptor's first read used to send a request, to learn of a revoked lock. The daemon now hides the lease while its node has any
unconfirmed or revoked lock.

## Result

One process, a cached file at `a/b/file`, on Linux 7.3 with a load of 60 on 32 cores. Microseconds, from alternating runs; the last
column also includes the opens on the read mount.

| Calls | tmpfs | `MAYFLY_FAST_PATHS=never` | Default |
|---|---|---|---|
| `stat` | 0.58, 0.74 | 34, 38 | 2.0, 2.1, 2.4 |
| `open`, `pread` of 48 KiB, `close` | 3.5, 3.7 | 67, 84 | 8.6, 8.7, 9.2 |
| tifffile's ten calls for a slab, without the `lstat` calls | 4.8, 5.1 | 110, 118 | 14.4, 14.8, 15.3 |
| `fopen`, `fread` of 4 KB, `fclose` | 1.8, 2.4 | 83, 97 | 66, 67, 96 |

That is 41% and 34% of tmpfs for the slabs, short of the aim of a half. The rest is system calls of 0.1 to 0.6 µs each: two signal masks and a `getpid` around
each use of the descriptor table, a `statx` against unseen closes, and a `madvise` that keeps `EFAULT`. Taking `fstat`, `isatty` and `lseek(SEEK_END)` out of that table,
and locking it once for a seek, brought tifffile's calls from 17.2, 19.5 and 20.9 µs to the figures above.
