# Real descriptors, and shared memory only for reads

This replaces the design of [preload-descriptors.md](preload-descriptors.md). [Paths](mirrored-paths.md) have since returned to the mirror.

## Problem

Independent testers (models) showed over thirty bugs of the preload library, which is the default. They are the files
`bugs/client-*.md`, and most have one of two causes.

1. **A placeholder is not the file.** Replacing it is a second open and a close, which drops locks, counts as a sync,
   and fails on a read-only store. Calls that the library misses see another file. Paths bypass the kernel's mounts.
2. **A request in shared memory outlives its process.** `SIGKILL` cannot be delayed, so the parent can reap the process
   and start its retry while the request is queued or is being repeated.

## Options

Only the last was built.

| Option | Judgement |
|---|---|
| Transfer all state when a placeholder is replaced | The previous fixes did that for one more case each. It leaves missed calls, bind mounts and the second cause |
| Cancel a session's requests when its socket closes | The daemon learns that after the reaping, and may be paused. A primary may already have the request |
| Real descriptors, with writes through shared memory, and a FLUSH that waits for them | Removes both causes, but keeps a second copy of inotify, `RLIMIT_FSIZE`, `O_DSYNC`, the writer's identity and the page cache's coherence. It would keep 5,159 against 3,774 MiB/s in the earlier comparison |
| Keep `stat` in the mirror | It needs the process's current mounts, root and credentials. An `open` that follows walks the path through FUSE anyway |
| **Every descriptor and every change is the kernel's** | **Chosen.** The kernel withdraws a killed process's unread request, waits for one that the daemon has read, and sends a FLUSH before the exit. A read has no effect, so it can always be repeated through the descriptor |

The library cannot read at the file offset and advance it in one step. Reserving the range first was the cause of three
bugs. It now serves `read` only while it is the offset's sole user, and `pread` always.

The C API follows the same rule. Placeholders, pins, mirrored names, the daemon's path walk, the watch table and
`MAYFLY_REAL_DESCRIPTORS` are deleted.

## Cost

Everything but a read costs what it does through FUSE. The last comparison of the two, at `f7f4af0`:

| Thousands a second, 16 processes | Placeholders | FUSE |
|---|---|---|
| Create | 33.3 | 17.0 |
| `stat` from another node | 141 | 39.7 |
| Open, read 3,901 B, close | 87.3 | 24.1 |
| Open, read 48 KB of a cached file, close | 1,108 | 42.8 |

The main job took 3.85 s against 5.43 s there. That comparison was not repeated.

Three preloaded Python processes on three nodes created 6,400, 6,700 and 7,800 empty files a second, against 12,800,
16,600 and 20,000 before. The runs alternated on a shared machine (load average above 50 on 32 cores), and include the
cost of [waiting closes](bugs/client-half-file-of-dead-node.md).

Removing an uncached file costs two requests, not one, since the kernel looks it up first.

A killed process whose daemon is paused is reaped only when the daemon resumes, as without the library.
