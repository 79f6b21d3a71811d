# Memory that clients hold

## Problem

250 open listings of 60,000 files took a daemon of 128 MiB to 367 MiB. The RAM tier gave up the excess, so
other nodes got `ENOSPC` in an empty store. Nothing else that a client holds open was counted either.

## Listings

A cursor held a page of about 0.9 MiB, and a position for each of 256 shards.

| Option | Verdict |
|---|---|
| Refuse `opendir` beyond a limit | Reasoned only. A few hundred listings are ordinary |
| Evict pages, and keep a position for each shard | Reasoned only. 10 to 70 KB for each cursor |
| One shard after another | Reasoned only. A round trip for each 2 KiB, and stage-out would get long runs from one node |
| **Merge 256 shards by name; the cursor is one name** | Built. Any page that covers the name serves, also that of a later listing |

The merge discards what follows the end of the shortest reply: by calculation about 30% of a large directory's
entries are sent twice, and more with very long names. Listing 60,000 entries took 142 ms of the daemons' CPU
time instead of 112 ms (one run of 20 listings each, on a busy machine). A cursor that has lost its page asks for 256 entries next,
and doubles that, so thrashing costs one message to each node for each call.

FUSE may ask again for a part of the last reply, so a stream keeps it. Replies shrink to 1 KiB when memory is short.

Wrong guess: that the first page could always be full. Each new listing needs a fresh one, and 40,000 opens did
not finish in 500 s. Listings now start small while memory is short; 16,384 opens then took 71 s on a busy machine.

## The audit

Growth of the client's daemon, of three with `--memory 256M`, for 8,000 to 40,000 of each; one run.

| Held | Bytes each | Bound |
|---|---|---|
| A file open for reading; through the preload library | 1,119; 930 | Charged 1,792; `ENFILE` |
| A further open of the same file | 215 | Charged 512; `ENFILE` |
| A file open for writing; through the preload library | 1,663; 2,123 | Charged 3,840; `ENFILE` |
| A file open with `O_RDWR`, mapped, or unlinked | 3,669 to 3,753 | The same. Refused after 29,509, at a peak of 128 MiB |
| Each of those on the inode's primary; if unlinked | 15 to 200; 310 | Its records are stored metadata. The rest is not charged |
| An open directory; in the middle of 16,384 entries | 683 to 1,127; 1,614 | Charged 2,048; `ENFILE`. 16,384 listings peaked at 44 MiB |
| Kernel lookup counts of files; of directories (`O_PATH`) | 32; 150 | The cache and the table of directories evict. The growth is the stored records |
| An `flock` lock | 0 to 420 more than its file | Within the charge of its handle |
| An `fcntl` range | 39, of which 14 are its record | 4,096 for each owner. The rest is not charged |
| A thread that waits for a lock, with its handle | 5,187 | Charged 5,632; `ENOLCK` |
| Any other pending FUSE request | Not measured | Charged 5,120, never refused. Payloads have a pool |
| An inotify watch; through the preload library | 145; 166 | The growth is the cache. A session records at most 1,024, in a table of fixed size |
| A session of the preload library or the C API | At least 32 KiB shared | A pool; further processes use FUSE. 77 of 500 got one |
| An S3 connection with a stalled upload | 28,139 | Charged 32,768; 503 beyond 256 to 8,192 connections |
| A stalled S3 XML body or response | Up to 2 MiB | Charged its size; 503 `SlowDown` |
| A multipart upload | 271 | Stored metadata; `InsufficientStorage` |

What is not charged grows with something that is, and the RAM tier's measurement of the resident set covers it.
A fixed pool for clients was rejected: one that is large enough for 64 processes with 1,024 files each would take
250 MiB from every store, although few jobs need it.

The audit found one cost that was not memory. Each unlinked open file was polled once a second, and 30,000 of them
saturated all three daemons: the run did not end in 340 s. With a bound on each shard's rate it took 66 s. The price is
that an old orphan among many is freed later, by 200 ms for each orphan of its shard.

## Stalled S3 clients

An XML body took its credit before it arrived, and a listing kept its credit until it was read. Both now hold credit only
while the server works. Spooling bodies to an unnamed file was rejected, since deletes must work in a full store.

Object data already gave its buffers back after 100 ms, but the pool of a small daemon has three.

| A PUT of 2 MiB at `--memory 256M`, one run | Before | After | Change |
|---|---|---|---|
| Right after 200 uploads have stalled | 6.6 s | 0.7 s | A pause of 5 ms ends a buffer for which others wait |
| Beside 30 uploads that send a byte every 20 ms | 14.6 s | 0.06 s | Such a buffer is at most 8 times the client's last |
| Right after 100 downloads have stalled | 6.5 s | 0.5 s | The first pause of a download counts after 5 ms too |

## A writable file's charge was too low

With 4,148 writable files on a node of 64 MiB, the anonymous resident memory grew by 23.8 MB against a charge of 15.7 MB, and by 25.1 MB once writers kept
more state. The excess then took the store's remaining space, and another node's write got `ENOSPC`. The charge is now 4,224 bytes instead of 3,328: that node admits 3,363 files, with 18.9 MB.
