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
