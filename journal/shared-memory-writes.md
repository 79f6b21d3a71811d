# Writes through shared memory

## Problem

Linux holds a file's lock during a FUSE write, so the processes of a node had one write to a shared file in flight between
them. Shared memory had served writes before, and [was withdrawn](real-descriptors.md) because a request outlived its process.

## Design

The descriptor stays the kernel's. Only the data bypasses it, and a call still returns when both copies have the bytes.

| Question | Choice | Rejected |
|---|---|---|
| How does a killed process's request end before it is reaped? | The kernel waits for the FLUSH. That waits for the handle's writes in flight and begins a new epoch, which voids queued ones. A live client repeats with the new epoch | Draining the sessions: an I/O thread may hold a request that the executor has not seen |
| Which handle? | The only writable one that the process has opened, else an ioctl | An ioctl for each open costs as much as a small write |
| The kernel's size | Raised before the reply, by the serving thread if no reader can lock a page. One notification serves all waiting writes | Lazily: an append sets its offset from that size, and a hidden write there gets `EINTR` |
| The file offset | Used only while the library is its sole user. If it has moved during the call, the call gives `EIO` | Reserving by `lseek` first: a killed writer leaves zeros in a shared log |
| Long writes | Aligned pieces of up to 1 MiB. The next is copied while one is in flight | Several in flight: extending pieces are stored in order anyway, and one could follow a failed one |
| Adjacent records of a node's processes | Extending writes are ordered for each handle | For each file: 64 ranks in rank order would form a chain as long as the lock's queue. Reasoned, and pinned by a test; not timed |

A write whose thread is ended by a sibling's `execve` can still take effect in the new program, until that closes the descriptor or exits.

## inotify

No system call raises `IN_MODIFY` without a request. The first idea was to wrap `inotify_add_watch` alone. An existing test showed
that watchers bypass it through `dlopen("libc.so.6")`, as Go programs do by direct calls. So a descriptor's first write uses the kernel, and
so do all writes once the node has had a reader of the file. A watcher that reads after an event therefore misses no write. One without
the library that never reads gets fewer events. A watch through the library sends all of the node's writes to the kernel.

## Measurements

Two daemons and eight processes, on a shared machine with a load average of 50 on 32 cores; three alternating runs. Two builds with equal
code differed by up to 4 times there, so only the first row is evidence.

| MiB/s | FUSE | Shared memory |
|---|---|---|
| Records of 47,008 bytes in one file | 327, 466, 422 | 575, 924, 869 |
| Their p99, ms | 6.6, 5.8, 3.4 | 2.8, 0.9, 0.9 |
| A file for each process, 1 MiB calls | 2,191, 1,389, 1,793 | 2,205, 2,699, 3,422 |

Four processes a node can gain at most four times. A large write is still copied twice, as through FUSE. numpy's `tofile` writes inside
stdio, so it stays with the kernel.
