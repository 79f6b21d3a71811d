# Memory under strict overcommit

With `vm.overcommit_memory=2`, the kernel refuses a writable mapping once all processes together would exceed `CommitLimit`. The workers of a job
behave alike on all nodes, so all daemons meet that together, and two copies do not help.

## Where a daemon died

| Allocation | Effect at the limit |
|---|---|
| A region of the page arena (64 MiB, mapped as 128) or of the store heap (4 MiB) | A failed check |
| `operator new`, and the staging buffers' `aligned_alloc` | An uncaught `bad_alloc`; a failed check |
| The first access to a page of a `memfd`: the block cache, the mirror, a client's buffers | `SIGBUS`, since such pages are committed one by one (read, not seen) |
| The same after the block cache has lent its memory with `MADV_REMOVE` | The same |
| `operator new` in the supervisor | The data process dies with it |
| The stack of a further thread of a pool | None: the pools already work without it |

## Options

| Option | Verdict |
|---|---|
| Compare `--memory` with `CommitLimit` at bring-up | Needed, but workers can take the rest later |
| Make every allocation fallible | A mutation cannot fail once its space is secured, and coroutine frames are allocated everywhere |
| Release a ballast at each failure, and map again | A worker can take what was released. Kept only for `malloc`, which cannot be given memory otherwise |
| Commit three times `--memory`, the worst case of three allocators that never unmap | The default would not start |
| **Commit `--memory` once, and cut the regions from that mapping** | Chosen |

The reserve is `--memory`, one arena region for rounding, and 64 to 192 MiB that only failed allocations may release. That part exceeds
`vm.user_reserve_kbytes`, which the kernel keeps from a large process but not from small ones. Shared memory is allocated with `fallocate`. A supervisor reserves 48 MiB.
A percentage in `--memory` refers to `CommitLimit`, so the default starts on such hosts.

A daemon needs more than its reserve only if large files and then small files or metadata each fill most of its RAM, since released pages stay committed. If the host is
also at its limit then, the allocation waits, and the log says so. The node stalls until a process frees memory, but keeps its data.

## Measured

In a guest of 3 GiB, a worker took all of the remaining limit and then wrote 104 MiB to two daemons of 128 MiB. They spilled, read everything back and never waited.
Before the change, the same test with 197 MiB and daemons of 192 MiB aborted them. Other modes have no reserve; a region there takes one more system call.
