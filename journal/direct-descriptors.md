# Bypassing the page cache before Linux 6.6

## Problem

Enterprise Linux 8 and 9 cannot share a mapping of a descriptor with `FOPEN_DIRECT_IO`, and OPEN does not announce a mapping. So
readable descriptors used the page cache there, which caused [zeros in reads](bugs/mount-cached-read-returns-padding.md),
[lost stores](bugs/mount-size-update-undoes-extension.md) and [torn appends](bugs/mount-split-appends-are-torn.md). The preload
library sees `mmap`, so its processes can do without, if the daemon knows at OPEN that the opener has the library. Programs
without it must keep `mmap`.

## Telling the daemon

Only the chosen options were built.

| Option | Verdict |
|---|---|
| Direct descriptors for everyone | Static programs and containers without the library lose shared mappings |
| The process registers itself | A request names a thread, so it needs `/proc`, and fails in a PID namespace. The registration outlasts `execve`, and covers opens by direct system calls, whose `mmap` the library misses too |
| `O_NOATIME`, `O_NOFOLLOW` or `O_NONBLOCK` as a marker | Programs use them; SQLite maps a file with `O_NOFOLLOW`. Unknown bits and `O_NOCTTY` never reach OPEN |
| `O_ASYNC` on every open | `open` sets the bit without registering the file, and `setfl` calls the driver only if the bit changes. Terminals and FIFOs would lose `SIGIO` for good |
| `O_ASYNC` after a `statx` of the path | Doubles the lookups of every open, also on the central file system |
| **`O_ASYNC` if the path starts in a store** | A prefix comparison, or a `statx` of the starting directory without a request. A path that enters the store later is noticed after the open, and its descriptor is replaced |

glibc's `fopen` calls an internal `open`, so the library serves it with `open` and `fdopen`. `mkostemps` passes flags on.
`freopen` and unusual modes get the replacement.

## The second descriptor

| Option | Verdict |
|---|---|
| An ordinary open in a child that shares the memory, as `O_APPEND` descriptors had | Its close drops no `fcntl` lock, but it is another handle. It fails after `chmod 0`, the mapping no longer keeps the `flock` lock, and the open can cost messages |
| **An alias of the same handle** | `ReopenedFiles` answers the OPEN itself, replaces the alias in later requests, ignores the FLUSH and counts the RELEASE requests. The operations see one open file |

The alias is attached by an `ioctl` after its open. Matching the OPEN to an earlier announcement would save a request, but callers
outside the PID namespace all have the id 0.

In the direct mode, the library reopens only a file that may have a writable mapping with pages, since `fuse_file_mmap` drops them all.

## `munmap`

`msync` would be the simple way to wait for the writeback. But its FSYNC takes the writeback's error, which `munmap` cannot
report, and makes a writer that is killed later count as synced. The library sends an `ioctl` on the mount point instead.

## Cost

Medians of 1,500 calls in µs, in three alternating runs on Linux 7.3 with a load of 90 on 32 cores, so small differences mean
nothing. The file has 64 KiB.

| Calls | Cached mode before | After | Direct mode before | After |
|---|---|---|---|---|
| `open`, `read`, `close` | 116, 127, 109 | 134, 145, 125 | 90, 112, 110 | 104, 107, 125 |
| `fopen`, `fread`, `fclose` | 231, 198, 129 | 125, 135, 115 | 140, 131, 102 | 114, 108, 105 |
| `open`, `mmap`, one fault, `munmap`, `close` | 189, 268, 149 | 287, 248, 269 | 252, 222, 168 | 187, 228, 182 |
| `open` and `close` outside the store | 2, 1, 2 | 3, 3, 2 | 2, 2, 2 | 3, 3, 3 |

An open sends no further request. A mapping sends four or five more to its own daemon in the cached mode, one more in the direct mode, and
none to another node. In the cached mode, a `read` of a range that a writable mapping has touched now waits for the writeback of the
file, and a `write` there drops its pages. A store and a `pread` of its page take 2.2 ms instead of 0.13 ms, and a `read` of 8 KiB
of clean mapped pages 0.25 ms instead of 0.05 ms.

## Wrong guesses

- **Failing every cached write that overlaps the load of a smaller size.** The load often waits for the page that the write has locked.
  Two existing race tests, which map nothing, got `EIO` in their first run. Now only a process that has mapped the range gets it.
- **Raising the size without a load for all descriptors.** By reasoning, that can follow a truncate on another node, and would show a cached
  `read` the padding. It is used only while all descriptors of the file are direct.
