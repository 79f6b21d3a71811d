# Overlapped stage-in: pending records at the primaries

## Problem

At 50 GB/s, staging in 30 TB keeps every worker waiting for 600 s. If the workers start at once
instead, they must not be able to tell: no missing name, no zeros, and nothing that they deleted or
overwrote may return, whichever node dies or resumes. Files that are not imported must not pay.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| Who copies? | The blocking stage-in's tree of calls, with demands beside it. It uses ordinary writes, which recall readers and change the mtime; it needs tombstones against the application's deletes; and a lost coordinator repeats the whole walk | Each inode's primary, from a replicated record. Failover, exactly-once execution and fencing already exist there |
| Does a change wait for the import? | Whiteouts for names and byte ranges, as in overlayfs. They touch create, unlink, rename, rmdir and write | Changes wait for the directory or the chunk. What has arrived stays so, and one check before the operation suffices |
| The unit for data | The whole file: reading one slab of 10 TB would wait 200 s | The chunk, with the lowest missing index and a bitmap above it. A file of one chunk needs no bitmap |
| When is a file examined? | At its first use. That saves one `lstat` in the archive, but neither the input's size nor a later change of the source would be known | When its directory is listed, by the entry's primary, so that one flat directory spreads over all nodes |
| How does an operation know to wait? | The inode's flag alone. A failed lookup would need its directory's attributes, in every job | Also one bit in the file id. The root's id is fixed, so the root is listed before COMMAND starts |
| Does the end of an import recall holders? | Yes: up to 8 million recalls | No. A stale flag costs one request |

For 8 million files on 256 nodes, a node is the primary of about 31,000 records, each a path and about 50
bytes. One node lists each directory, and one records the chunks of each file. At 50 GB/s, a single
file means 12,000 small mutations a second there. Neither has been run at that size.

## Wrong guesses

- **A failed `lstat` proves that a name is missing.** It also fails if the archive has been moved or is
  not mounted on that node. Only the whole listing may now answer `ENOENT`.
- **A full store may give `EIO` for input that has not arrived.** But the application's own writes can
  take that space, and reads must work in a full store. Such reads, and those of a sole survivor, now
  go to the archive. Directories cannot: they need inodes. The simulator found that (seed 2405), and
  its final check now excuses exactly a sole survivor's listing of a directory that was never imported.
- **Strict priority is enough.** A reader may need a chunk whose read already waits at background
  priority, possibly on another node. It is promoted, by a message that is repeated until it arrives.
- **Names are quick.** Under `--archive-bandwidth 1M`, each `lstat` waited for the bytes of the read
  before it, and a test that lists 200 files took 4.5 s. Operations without bytes now skip that wait
  (2.2 s; both on a busy machine).
- **Without a recall, no other part has to know.** Reads from backups rely on the epoch of the
  delegation, and an import writes after that. Found by reading; such a delegation no longer allows them.
- **Checking for space before each read is free.** Every waiting request made a backup promise space,
  and an empty store refused a name (seed 21043 of 30,000). The check now follows only a refusal.
- **An update in place is safe.** If the job swaps two names and stages out over its input, the first
  copy replaces the only source of the second. Overlapping directories therefore stage in blocking.

## Testing

Both checkers record the input as if a client had written it before the run, so their checks apply
unchanged. The simulator imports a random tree in 30% of its seeds.

| Planted bug | Seeds until five had failed |
|---|---:|
| Reads do not wait | 54 |
| Changes do not wait | 55 |
| A truncate or a listing does not wait for requests in flight | 186 |
| A new primary does not continue | 205 |
| A truncate does not lower the import's end | 493 |
| Requests are not fenced | 541 |

The truncate bug at first survived 3,000 seeds: the window of eight requests covered the whole small
tree, so every chunk was in flight and the truncate waited for it. Seeds now draw windows of one or
two as well. Caching a file during its import survived 3,000 seeds too, and has a directed test.
Sending requests before the inode's creation is committed survived them and has no test; the rule
stays because a failover could give the id to another file.

On real daemons, builds without the wait before changes, and without the wait before reads, each
failed both promise tests, with 53 to 117 violations.

## Measured

One run each on a machine with a load average of 70 to 130 on 32 cores, so only roughly.

| Run | Result |
|---|---|
| 400,000 files of 100 bytes in one directory, 8 daemons of 128 MiB | Peak resident memory 51 MiB, as in a blocking stage-in |
| 96 daemons with a limit of 150 MiB/s: 400 files of 3.75 MB; one file of 1.5 GB | 145 MiB/s; 134 MiB/s |
| 64 processes wait up to 4.8 s for missing files, and another on the same mount writes and reads 200 KB | Its slowest operation took 74 ms |
