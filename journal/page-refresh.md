# Refreshing mapped pages in place

This design was removed; see [page-cache-correction.md](page-cache-correction.md).

Trials ran on Linux 7.3 on a busy machine, and under emulation on Debian's 6.1 and 5.10.

## Problem

An invalidation drops a page even while an `O_DIRECT` read or `process_vm_writev` has it pinned, and
the bytes are lost. `mount-wrong-answers.md` calls this unfixable, because FUSE reports neither mappings
nor pins. That was the wrong guess: the daemon can ask the kernel through its own mount.

## Decision

For a file that is open with `O_RDWR`, a refresh drops only what nothing references
(`POSIX_FADV_DONTNEED`), finds the pages that remain, compares them with the store, and writes the
bytes that only other nodes changed into them (`FUSE_NOTIFY_STORE`).

Transfers of 8 MiB lost no byte in 25 runs with each of eight kinds of concurrent activity; before,
up to 10 of 10 did. With 128 MiB mapped and one remote write, three runs each:

| | `stat` | Touching every page afterwards |
|---|---|---|
| Invalidation | 0.06 to 0.07 s | 0.35 to 0.41 s |
| In place | 0.14 s | 0.002 s |

The price: each refresh reads all mapped pages again, where a second invalidation had nothing left to
do. Dropping pages that have been idle would bound that, but a transfer can pin one at any time.

| Question | Choice | Rejected |
|---|---|---|
| Which pages remain | `cachestat`. Before Linux 6.5, a readahead whose READs the daemon refuses: they name exactly the missing pages | Counting all as present is quadratic for MPI-IO. `mincore` needs a mapping, whose `munmap` waits for writebacks with the daemon's memory map locked. RETRIEVE reports a page that is being read as missing |
| What a page holds | `FUSE_NOTIFY_RETRIEVE`, which takes no lock | `pread` alone: it sends a READ for a dropped page, which waits for the writeback that asked |
| Patches | One for each run of changed bytes, since a process may be storing between them. The inside of a wholly rewritten range is invalidated instead | Patching it all takes 524,288 system calls for each MiB of small `uint16` values (computed) |

## Writebacks that are older than a patch

Such a writeback has the old remote bytes, which look like stores and would erase the other node's.
Before Linux 6.16 the kernel copies the page and calls it clean, so `sync_file_range` waits for nothing.
`fsync` does wait, but takes the inode lock, which the request that wants the refresh may hold. A write
fault waits too, but with the daemon's memory map locked.

So the writeback of a patched page uses the page's present contents instead of its payload. The page
can also be dropped while its copy is queued, as when a truncate holds writebacks back and then drops
pages. The server then replays its patches on the payload, until an `fsync` in the background has
ended. For the same reason the record of a dropped page stays.

`test_posix_mixed_access.py` failed in about one of eight runs on 5.10 and 6.1, and never on 7.3. My
first guess was the dropped page, and the replay did not cure it. A log of the operations showed that a
whole page had become zeros, on both nodes' sides. My explanation: RETRIEVE returned a page that was
allocated and not yet read. The sources that I had read skip such a page, but I had not read those of
the guests' kernels. No retrieved page is trusted now. A writeback accepts one only if each byte equals
the payload's or the base's, and a refresh confirms a conflict with `pread`, outside its lock.

Evicting records had the same hole. On 5.10 and 6.1, a mapping of 4 GiB on a small daemon ended in
`SIGBUS`: the kernel's flusher and the eviction both take the oldest pages, and a writeback found no
record. Evicted records now stay until a background `fsync`, one for each quarter of the table.

## A truncate on the mapping's node

The kernel always adopts the size in the reply to SETATTR, and drops all pages if it differs. A larger
size can be set before the reply. A smaller one cannot, since the kernel ignores short READs during a
truncate. So the reply carries the *old* size, provided that the kernel has no page at or beyond the new
end. The next request lowers the size, and so does the READ of any access there.

- Doing so only if mapped pages existed lost 2 of 10 transfers: one can begin while the kernel is still
  dropping pages. It now applies to every file that is open with `O_RDWR`, and such an open waits for a
  truncate of the last second.
- Lowering the size in the background would void the short READ of a `sendfile` (reasoned only).

## What still drops a pinned page

The kernel does it without asking for a direct write to the page, an `mmap` of a direct descriptor, and
a truncate that cuts off a mapped page. The server does it for the last page of a shortened file, for a
`read` that overlaps a truncate, inside a rewritten range, and when its records are full.

Full records used to drop the oldest MiB even if they were full of pages that nobody had mapped: a scan of
another `O_RDWR` file dropped a mapping of one page. An eviction now tries `POSIX_FADV_DONTNEED` first, and
forces only once 15/16 of the records are of pages in use.

| Source (Linux 6.12, Lustre 2.18.0) | What it does |
|---|---|
| `mm/gup.c` | Calls a pinned write to such a mapping "fundamentally broken" |
| NFS, `nfs_invalidate_mapping` | `invalidate_inode_pages2`, which ignores pins. It follows another client's change once this one has no writer, and `do_setlk` calls it at every lock of a mapped file without a delegation |
| NFS, `nfs_file_direct_write`; Lustre, `__generic_file_write_iter` | Invalidate the written range |
| Lustre, `osc_lock_flush` | Discards the pages of a cancelled lock with `generic_error_remove_folio`, and checks no pin. Another client's write or truncate cancels it, and so does its age (`ldlm_cancel_aged_policy`) |
| `nfs_vmtruncate`, `vvp_do_vmtruncate` | Keep the pages before the new end, where FUSE's `fuse_do_setattr` drops all |

So two triggers have no counterpart: this node's truncate of a mapped page, and `O_APPEND` or `O_WRONLY` on
Linux 6.6. In both the kernel drops the page itself. Remedies that I only reasoned about:

| Remedy | Why not |
|---|---|
| Fail the call if a mapped page is dirty | A pin looks like a store, so `mmap.resize` and every append to a mapped log would fail |
| Reply to the truncate with the old size | Dirty pages beyond the end cannot be dropped before the reply, so they would stay readable after it |
| Keep the dropped page in a pipe, and compare it later | Pipes hold 64 MiB for each user, and nothing tells when a transfer has ended |
| Patch rewritten ranges too | Both nodes then write the same bytes, and a patch can overwrite the transfer as well |

## Memory

The copies had a quarter of the mount's buffers, at most 32 MiB. Records now have 1/256 of `--memory`,
and copies take all of it that the checksums leave: 767 MiB of 192 GiB.

The copies were one queue, so a scan of any `O_RDWR` file evicted the copy that a mapped page needed for its merge,
and that file became damaged. Each copy is now charged to a file, and the file with the most loses one.
