# Keeping the padding of cached pages out of `read`

This design was removed; see [page-cache-correction.md](page-cache-correction.md).

Trials ran on Linux 7.3, on 32 cores with a load of 30 to 170. The explanations come from the source of
Linux 6.12 (Debian's), `fs/fuse/notify.c` of mainline, and Lustre 2.18.0.

## Problem

The concurrent differential test read zeros past the old end of a growing file in 1 of 36 runs.
`test_page_padding.py` has four readers on one node, and writers that leave no hole and write no zero. It failed
8 of 15 cases in 10 s.

The suspect was that `FUSE_NOTIFY_STORE` raises the size before it copies. That is true, but the cases that
failed had other causes:

| Cause | Fix |
|---|---|
| A GETATTR raised the size over this node's own direct write, before that write had refreshed the page | Every extension refreshes the padding first |
| A cached write beyond another node's bytes raised the size over the old last page | Its WRITE refreshes that page for the present readers |
| **Data loss.** `fuse_perform_write` now clears the page from the old size to the write's offset. If a READ had supplied another node's bytes there, the writeback of a mapping took the zeros for stores | A READ returns nothing beyond the kernel's size |
| A short READ after a truncate, with `O_RDWR` | It waits for the lower size, as without `O_RDWR` |

## Options for the whole kind

| Option | Verdict |
|---|---|
| `FOPEN_DIRECT_IO` for all readers | Not built: before Linux 6.6 every shared mapping, also a read-only one, gets `ENODEV` |
| Never leave a padded page up to date | Impossible: a short reply marks the page, and an error fails the `read` |
| Wait until `POSIX_FADV_DONTNEED` drops the page | The old design. A mapped page never goes, and a direct write detaches the page unseen. I removed it, and `sendfile` read zeros in 1 of 60 differential runs, so it stays for that call |
| Put the bytes in with a private `pwrite`, which copies first | Not built: it needs the inode lock, whose holder often waits for the update |
| Always invalidate the last page | Not built: it loses pinned bytes, and can drop the page of a write in flight |
| `membarrier` as a grace period | Not built: a preemptible kernel can deschedule a reader inside the window |
| Track the reading threads | Built |

`filemap_read` takes its pages, and loads the size next. Each `read` starts with a GETATTR that names its thread,
and any other request of that thread proves its end. Before a size changes over padding, new readers wait in their
GETATTR. Each earlier one must make another request, use 0.5 ms of CPU time, or stay asleep while all pending
replies are sent. A descheduled thread delays the change for as long as it takes. The samples come from
`/proc/TID/status` and `schedstat`: `stat` and `syscall` take a lock that `execve` holds during its FLUSH.

The price is paid only if the last page was read since the last extension: nothing for a follower's own thread, two
samples for a sleeping thread, and two scheduler ticks for one that computes. A mapped last page still costs 20 ms.

## What the stress test found in that design

| Wrong guess | Evidence | Now |
|---|---|---|
| A sleeping thread is not in the window | It slept for the reply to its GETATTR | Pending replies are tracked |
| The same, once replies are sent | It slept on a page lock, which a synchronous READ's thread holds until it runs. The STORE waited there too, with the size already raised | The server reads the page first |
| Clearing happens before the server can see the gap | The writer had loaded the size, and waited for a page lock while the server raised the size | An extension in place holds the inode lock, through a private `SEEK_END`. Delaying the READs instead made it worse |
| The private short READ is harmless | The kernel can ignore it and keep the page | A grace period precedes it |
| The private GETATTR only lowers | It raised the size after a competing shrink | It is refused unless it lowers |
| A refresh sees one state of the file | Its patches raised the size after a lowering; or it met a truncate and patched nothing | Both record a cut, which stops patches. The pages beyond it are dropped |
| The lowering only changes the size | `truncate_pagecache` clears the last page under a copy (reasoned from one failure) | That page is detached first |
| The last page is absent if it was at the start | It was read while the server waited for the inode lock | The extension starts again |
| Every cached page has had a READ | 41 pages of zeros once. Recent kernels may fill pages beyond the size themselves (not confirmed) | They are dropped before the next extension |

## What remains

All of this is reasoned.

- A `read` that has been loading pages for 1 s, or has used 0.5 ms on cached ones, passes the grace period. It can
  then meet a patch between its two steps. That needs `O_RDWR` on the node, and a last page that is in use.
- A thread that `/proc` does not show gets 20 ms.
- A request that may hold the lock that its update needs waits only briefly: 200 ms for a write beyond the size,
  50 ms for the detaching, and 20 ms for the inode lock. The grace period applies in any case.
- A lowering discards dirty pages beyond the new size until it ends. Extensions wait for that, but a cached write
  for only 1 s, since it may hold one of the pages.
- `sendfile` and mappings send no GETATTR, so `sendfile` has only the wait of 20 ms.

On NFS, `nfs_update_inode` raises the size from any reply and leaves the pages, so each of these windows is open
there. `nfs_vmtruncate` and Lustre's `vvp_do_vmtruncate` clear the last page under a cached read. Lustre 2.18 is
stricter for extensions: `ll_read_from_cache` stops at the end of the client's locks.

## Results

| Test | Before | After |
|---|---|---|
| `test_page_padding.py` | 8 of 15 cases fail | All pass; four of the hardest pass 25 runs each |
| Its remote truncates of a mapped file | Always fail | 6 of 30 failed midway, and 0 of 97 after the last fix for them |
| Concurrent differential test, FUSE and mixed layouts, with no allowance for `read` | | 48 of 48 |
| `sendfile` under a lock on Linux 6.1, with `O_RDWR` and pollers | 3 of 9 guest runs fail | 6 of 6 tests pass |
