# Measuring the kernel's cache instead of predicting it

This replaces the designs of `page-refresh.md`, `kernel-size.md` and `page-padding.md`.

## Problem

Independent testers (models) showed about 40 wrong answers of the mount, at least 13 of them new since cd7a033.
Those designs patched pages in place and predicted the kernel's size, to save transfers into pinned pages. They
corrupted plain writes. `bugs/mount-*.md` has each case; they have four causes.

| Cause | Correction |
|---|---|
| `read` and `write` use pages and a size that the daemon cannot change atomically | From Linux 6.6 they bypass the page cache. The daemon itself stores a `read` whose buffer is a mapping of the mount |
| The daemon predicted the kernel's attributes, and replied with false sizes | It measures them with `statx`, and corrects them with a private lookup, which the kernel ignores after any concurrent change |
| A writeback took every difference for a store | Pages are only dropped. A writeback ends at the stored size, and zeros beyond the kernel's size are no stores |
| RELEASE waited in a background slot | OPEN waits instead |

## The default mode

No design keeps every promise. The order is: `read`, `write` and truncates; then writebacks; last, transfers into
pinned pages, [which lose again](bugs/mount-pinned-pages-dropped.md). Of the testers' 43 cases for the mount, 36 passed
in the direct mode and 34 in the cached one, in one run each on Linux 6.18. Only the cached mode can still
[return padding](bugs/mount-cached-read-returns-padding.md) from `read`. So the direct mode is the default wherever
the daemon can inspect its callers.

## Cost

Milliseconds, as the range of three alternating medians, on 32 cores with a load of about 90.

| Call | 9c08e0b | Direct | Cached |
|---|---:|---:|---:|
| Open, read 4 KiB, close | 0.09-0.16 | 0.20-0.52 | 0.13-0.15 |
| Read 4 KiB | 0.010-0.013 | 0.011-0.046 | 0.009-0.029 |
| The same while another file is mapped | 0.02-0.22 | 0.14-0.20 | 0.01-0.07 |
| `pwrite` and `fstat`, with 32 MiB mapped | 0.08-1.0 | 18-26 | 18-24 |

The last row compares all mapped pages, because the guess that a change was local had served stale pages. A node's
overwrites of one file no longer run in parallel, since the daemon's own open would wait for them.
