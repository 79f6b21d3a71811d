# Where a merge gets its base

## Problem

A writeback stores only the bytes that differ from the page's base, the contents that the kernel received. Sinograms interleave the rows
of all nodes within each page, and [failed](bugs/mount-interleaved-rows-fail.md) once the 1/256 of `--memory` for copies of bases was
full: with 11.8 MB on daemons of 400 MiB. The daemon cannot see which pages are dirty, so each page that the kernel has may need its base.

## Options

| Option | Covers | Outcome |
|---|---|---|
| Guess zeros where the two pages differ, and verify the checksum | Filling a new array, at any size | Chosen. It needs no memory |
| Finer checksums | Rows of at least their granularity | Rejected unbuilt: not columns, and the records would cover less |
| Copies in client memory for all `O_RDWR` files | Overwrites | Rejected unbuilt: a single node's `r+` mapping, numpy's default, would displace the store's RAM |
| The same, only for files with several writers | Overwrites, up to a quarter of the RAM tier | Chosen |
| Drop a page before its copy is discarded | Everything | Rejected unbuilt: beyond the limit, it would replace an error by the [silent loss of pinned pages](bugs/mount-pinned-pages-dropped.md), also for slabs that share no page |
| Copies on the SSD | Everything, unless `--disk` is 0 | Not built: each page of a shared mapping would be written once more |

The first mapper does not know of the second. So a node's first `O_RDWR` open of a file with other writers has them copy their bases
from the store, which still has them, and waits for up to 5 s. It [first used the request for writebacks](bugs/mount-open-waits-for-remote-writebacks.md). Announcing at the first page fault would spare programs without
mappings that round, but the fault holds a page lock for which another node's sync can be waiting. From Linux 6.16 a write-only open
sends no such request, and a mapper learns of it at its next `stat`, `read` or lock.

The copies grow only while as much client memory and store space stay free, and shrink within 100 ms when that ends.
