# Idle nodes take over staging work

## Problem

On 256 machines, a stage-in took 26.6 s against a limit of 4.8 s. With links of 300 Mbit/s it took 117 s against 13.7 s, and waited 70 s
of that for one machine whose archive calls hung. Each file belonged to the primary of its name, and only an eviction moved it.

| Machines, before this change | Half | 90% | Last | MiB sent by a node: needed, mean | Processors idle until 90% |
|---|---|---|---|---|---|
| 32 | 6.7 s | 7.5 s | 9.4 s | 492, 502 | 24% |
| 48 | 9.3 s | 10.3 s | 18.3 s | 492, 508 | 30% |
| 48, 300 Mbit/s | 18.8 s | 21.2 s | 29.1 s | 492, 515 | 34%, at 24.5 MiB/s where raw TCP gave 25.8 on 256 machines |

So the bytes were already near the minimum: 2.04 to 2.09 crossings, one from the archive and one to the backup. Until 90% had finished, the
machines were limited by their processors or links. The rest was the tail. A slow node also holds back the others: its calls fill the
senders' windows, and a directory keeps its slot until its last batch has returned.

## Queued work

Only the chosen options were built. The others were rejected by reasoning.

| Option | Assessment |
|---|---|
| The sender repeats a late call elsewhere | Every call waits in a queue, so its age says nothing, and a sender sees one or two calls for each node |
| Idle nodes ask for work | At the end, 255 nodes poll at random to find one, and must know which jobs exist |
| The late node sends the work on, as a child attempt | If both die, the sender does not know the names of the child's temporary files |
| **The late node asks a random node, and returns the work to its sender with that node's name** | At the end nearly every question succeeds. In a busy store it costs 10 calls a second for each node |

Batches used to take file slots in turns, so all were partly started and none could move. They now start in order of arrival.
A node that takes a file over writes it with a local range, so the data still crosses the network once, and avoids the slow node.
Only files of up to 256 KiB cross twice.

A stage-out moves work only to nodes that copy nothing, because a kernel serializes the creates in one directory. Batches with a precopy or
a published copy stay, since only their node knows those.

## Running work

Writing the same bytes twice looks harmless, but the application may overwrite the file before the first attempt returns. So a node that
gives up a stage-in first lets its changes of the store finish, closes its files, and refuses to start another change. Only then does it
answer. The timeout decides when that happens, and nothing about the result.

| Rule | Reason |
|---|---|
| 2 s without progress, while one archive call of the node is that old | A stage-in waits up to 1 s for a ctime to settle |
| The wait must also equal the time that the attempt has worked | A hiccup of 2 s must not repeat a directory or a huge file that has run for minutes |
| Each takeover of the same work multiplies the 2 s by 64 | A file on tape waits everywhere, and a takeover loses the wait. Doubling [tripled the time](bugs/staging-hedge-cancels-slow-read.md) on a slow archive |
| A directory moves only while it waits for its own listing | Otherwise it only waits for other nodes |

An import needs no fence: the chunk's primary still stores it, and only reads through another node. Its data then crosses the network once more.
The first read keeps running, and the first of the two that delivers cancels the other.

**Running work of a stage-out keeps its 15 s.** A hung create or rename is inside the kernel, and no rule can stop it. It may leave a temporary file until it
returns, and [change the directory's mtime](bugs/staging-call-in-flight-changes-directory.md). Taking over after 2 s would make that common for slow `fsync` calls.

## Fewer round trips

- A file of up to 1 MiB is created with one mutation, if its primary copies it. The limit was 256 KiB; a larger file took four mutations and one for each piece.
- Pieces were 256 KiB with `--memory 2500M`. They are now at least 512 KiB, and fewer copies hold a buffer at once.
- A node's window allows two batches for each node. It was 156 for 256 nodes.

## Measured

Seconds, three alternating runs on 8 local daemons, on a machine with a load average of 60 to 120 on 32 cores. In the first three rows a preloaded library makes each `open`
in the archive take 0.1 s, for 3,200 files of 20 kB, so only the takeover matters. The others have no late node, and show the fewer round trips together with the grouping of report records.

| Case | Before | After |
|---|---|---|
| One daemon's opens take 1 s | 20.5, 19.4, 21.3 | 5.2, 5.2, 4.1 |
| One daemon's opens hang for 30 s | 29.3, 29.3, 29.0 | 4.5, 5.0, 5.3 |
| The same while a job reads its overlapped input | 30.5, 31.5, 30.5 | 14.5, 14.5, 14.8 |
| 768 files of 1 MB with a heavy tail, `--memory 2500M` | 1.28, 0.99, 0.76 | 1.08, 0.64, 0.60 |
| The same, `--memory 512M` | 2.85, 1.84, 2.29 | 1.38, 2.09, 1.57 |
| Two files of 384 MiB | 0.65, 0.67, 0.57 | 0.56, 0.54, 0.56 |
| 20,000 files of 100 bytes | 3.7, 2.2, 3.4 | 3.2, 3.1, 3.4 |

On 256 machines with unlimited links, one run each. The later builds also have the grouped report records and the changes for reads and slow nodes, so this is their common gain.

| Build | Half | 90% | Last | The limit at raw TCP's rate | MiB sent by a node: mean, most | Processors idle until 90% |
|---|---|---|---|---|---|---|
| Before | 13.4 s | 13.8 s | 37.2 s | 2.5 s | 532, 677 | 42% |
| After | 8.3 s | 8.7 s | 11.3 s | 3.9 s, with segments of 8,960 bytes | 524, 674 | 22% |
| After, without that limit on segments | 6.9 s | 7.2 s | 8.8 s | 2.5 s | 521, 660 | 21% |

With links of 300 Mbit/s there was **no gain** without a hang: 26.9 s (half 20.5 s, 90% 21.4 s), against 26.8 s for the earlier build on other machines. Until 90%, a node sent
25.1 MiB/s, where raw TCP gave 25.8 on those other machines. That rate makes the limit 19 s, and the nominal one 13.7 s. A node sent 539 MiB, and at most 605. The tail of 5.5 s was not traced.

## Wrong guesses

- **A node is stalled if no archive call returns.** The checks of the mount for newly arriving work return while its reads hang. Progress is now counted for each attempt.
- **An idle handle of the hung node keeps the file open for writing.** The owner's final `stat` ends that registration. The handle kept the file's space after its removal instead.
- **The order of copies does not matter to the table of published copies.** It evicts the neighbor of a new key. With batches in order, each shard's files evicted all of the
  previous shard's, and a repeated stage-out skipped nothing. The key is now hashed.
- **The benchmark in network namespaces shows the stage-in.** Its hosts share one mount of the archive, so one link carries all reads.

## What stands in the way

- The processors. In the last run the kernel and its tunnel took 41% of them, the daemons of both stores 25%, and the hosts 13%. The aim of twice the limit is **missed**: it is 2.9 to 3.5 times.
- A slow node's running files, up to 32 and the rest of one batch, are not moved while they make progress.
- A slow node is still the backup of its share, and on these machines a server of the archive.
- An import moves only for a hang, not for a slow node, and through one other node at a time.
- With as many files in a directory as there are nodes, a batch has 1.6 files. Each costs a claim, and a registration with the directory.
- The progress display lists the archive a second time.
