# Write-behind

Every `write` waits for two nodes, so a process has one write in flight. `--write-behind` shows what
that promise costs: `write` returns once the daemon has a copy, and `close` or `fsync` acknowledges.

## Design

A decorator wraps the file system of the mount and its clients, so the default path, staging and S3 are
unchanged. Each file has up to 8 writes in flight, overlapping ones wait for each other, and consecutive
small ones merge while they queue. Every other call on the file waits for the earlier writes.

An error stays until the node's last writable handle of the file closes. Reporting it once would lose it
to the `close` of a duplicate, or to the preload library's replacement of a placeholder.

Only reasoned about:

- Serving reads from the queue. It saves a wait only for programs that read what they have just written.
- The kernel's writeback cache. It makes the kernel ignore other nodes' sizes, and does nothing for
  preloaded processes.
- Deferring appends. Their offsets come from the inode's primary, so a round trip remains.

## Result

`mayfly-bench operations --suites small,large,shared --large-size 128MiB`, with 16 processes on 8 local
daemons of 2 GiB and no disk, on an idle 32-core AMD EPYC VM. Six alternating runs; medians and ranges
of operations per second.

| Operation | Interface | Off | On | Ratio |
|---|---|---|---|---:|
| Shared file, 47,008-byte records | FUSE | 23,300 (21,000-24,100) | 36,600 (27,100-40,900) | 1.57 |
| | Preloaded | 31,300 (28,800-34,700) | 35,400 (31,700-40,900) | 1.13 |
| 1 MiB writes | FUSE | 3,750 (3,660-3,910) | 3,860 (3,620-4,160) | 1.03 |
| | Preloaded | 4,780 (4,510-5,070) | 4,270 (1,290-4,650) | 0.89 |
| Files of 3,901 bytes | FUSE | 11,800 (10,800-13,600) | 11,600 (11,000-12,400) | 0.98 |
| | Preloaded | 16,900 (15,100-18,100) | 15,900 (14,300-16,700) | 0.94 |

The 1,290 is the first run on the fresh VM. Three of the six runs used a build without the invalidation
after the last close (`mount-wrong-answers.md`), which concerns reads.

It helps only many small writes to one file. A file of one write waits at its `close` instead. The
preload library already overlaps the pieces of a large write, so the likely cause of that loss is the
extra copy (not profiled). A real network has longer round trips than loopback, and was not measured.
