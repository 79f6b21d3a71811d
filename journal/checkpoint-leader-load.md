# The leader's work for each file of a checkpoint

## Problem

The leader sent a `GetInode` for each file in each scan, 16 at a time, and opened each file of a cut. That made it a holder, so each later
overwrite or removal recalled it. It also created each clone, answered each overwrite's polls, and sent a `RunWork` for each clone and
each copy. On 256 nodes a marker over 16,384 parts took up to 3 s, and their overwrite 16.9 s instead of 4.9 s. A stage-out's
walk split each page of 256 entries by primary, so on 128 nodes its batches had about two files.

## Options

Only the chosen ones were built.

| Work | Option | Verdict |
|---|---|---|
| Scan | Each primary stats its files through its own client | It spreads the requests and removes none |
| | Batched lookups with delegations | Each overwrite would still recall the leader |
| | **`GetSettledInodes`: one call for each node, without delegations** | Files with a writer, and busy shards, fall back to single requests |
| Keeping removed files | The primary's client opens them | One death loses the cut's removed files, which today outlast all but the leader's |
| | The removing node first links the file into a hidden directory | Three mutations for each removal, and races with renames |
| | A replicated record for each inode or shard | With 64 shards for each node, a shard has about one part, so nothing is batched |
| | **Pins in the memory of the primary and the backup** | One call for each node. The leader repeats it in each new view. A lost pin skips a generation and never mixes two |
| Clones | The file's primary | Requests from all nodes scatter over all primaries, so batches stay small |
| | **The node that waits for them** | Its waiting files are one batch. It pins each clone for the leader, and closes it |
| The inode list | **Relays for groups of √N nodes, above 16 nodes** | The leader sends 16 copies on 256 nodes instead of 256 |
| Batches of a walk | **One open batch for each node, within a budget for all walks** | At the budget, the largest batch is sent |

## A mistake

The first shared poller kept asking during a round. The leader has no cut for that round yet, so it would have answered that the file may
be overwritten, after the round had just protected it. Reading the code again found this; no test had. A node now sends nothing between
`WatchInodes` and the unlock, and each `WatchInodes` voids earlier replies.

## Results

Simulated, with 20 nodes and 2,000 files (`tests/unit/staging/message_counts_test.cc`): the leader sends and receives 412 frames
during the marker, and sends 69 `RunWork` for the commit. While all files are cloned and overwritten, the busiest node has 1.08 times the
mean of the frames. A stage-out sends 84 `RunWork`.

All daemons on one machine of 32 cores, whose load average was 100 to 140, so the processor times say more than the wall times. Parts have
2 KiB and are written through FUSE. Old and new alternated. The changes were measured only together.

| 64 nodes, 4,096 parts | Before | After |
|---|---|---|
| Marker, s | 0.20, 0.26, 0.34 | 0.14, 0.12, 0.14 |
| Overwrite over a plain overwrite, with an archive in RAM | 6.5, 3.5, 4.5 | 1.1, 1.0, 1.4 |
| The busiest daemon's processor time during it, s (0.15 in a plain overwrite) | 1.64, 1.54, 1.69 | 0.35, 0.31, 0.40 |
| Overwrite over a plain overwrite, with an archive of 2 MiB/s | 5.4 | 2.7, 3.4 |

| 256 nodes, 16,384 parts | Before | After |
|---|---|---|
| Marker, s | 1.57 | 1.39, 0.93 |
| The leader's processor time, s | 1.01 | 0.53, 0.38 |

On 16 nodes, a marker over 8,192 parts takes 2,158 requests, of which the two listings are 2,048. A `GetSettledInodes` counts as one.

## What is missed

- The targets were 0.5 s on 256 nodes, and 1.3 times a plain overwrite. The first was not measured on separate machines. The second holds
  only when the commit outruns the overwrites: a clone reads and writes the file once more. Blocks that two inodes share would avoid that.
- During a marker the leader has 9 times the mean of the messages on 20 nodes, since each step calls every node. Its count now grows with the
  nodes and not with the files. The same holds for the node that walks a directory, with 8 times the mean. A tree for all steps would be needed for 1.5.

## Stage-in and stage-out

A walk lists a directory node by node unless a node has more than 128 of its files. An interleaved listing costs up to 64 times the messages, in
every pass. On 128 nodes, the stage-out of 16,384 files of 2 KB took 1.51 s before the full batches and 1.13 s after them, and the walking daemon 0.67 and 0.26 s of
processor time (one run each).

With files of 2.5 MB on 4 nodes and an archive on tmpfs, `perf` shows no cost of staging's own worth removing. The kernel's clearing of new pages is 48% of a
stage-in, and the archive's LRU lists are 20% of a stage-out, which ran at up to 4.9 GB/s. With `--memory 4G` a node reads only two demanded chunks at a time: an
overlapped stage-in of 1.9 GB was read in 2.2 and 2.9 s, against 1.6 s with 32 GiB. That was not changed.
