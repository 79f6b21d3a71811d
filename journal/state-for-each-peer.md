# What a node keeps for each of 1,000 peers

## Retry slots

A slot belongs to a sender and a shard, and was never freed. A node has 128 shard copies, so 1,000
senders leave 128,000 records and 64,000 attempts on it: about 17 MB by calculation, for each level
of concurrency. The whole store of a 64 MiB daemon is about that size.

| Option | Verdict |
|---|---|
| Expire by age | Reasoned about only. A paused sender may retry at any later time, and would execute twice |
| The primary asks senders which requests have ended | Reasoned about only. A message for each peer and sweep |
| A watermark for each destination | Reasoned about only. A failover moves an older request to a node whose watermark has passed it |
| **Slots, and one watermark for each sender** | Built. Two numbers in each request header |

The watermark alone had been rejected ([replication.md](replication.md)), because one stuck request
makes the table grow with time. Beside slots it cannot: the table then grows only to its former bound.
A request to any shard of a node advances the watermark for all its shards, so about one slot for
each peer remains. A shard erases finished slots when their number has doubled, after the request's
own commit, so that the request does not wait for a second round trip.

## The rest

| State | Bound | How it is known |
|---|---|---|
| Space grants | One account for each peer that shares a shard, about 128 | By reading |
| Holder tables | A quarter of the metadata cache, beyond which the primary recalls. Files in use stay | Existing tests |
| Recovery after one death | Each of 64 new primaries asks every member once; each member answers 64 times | Counted at 96 nodes |
| Listing cursor | Had all 64,000 shards: 2.5 MB for each open directory, 160 MB for 64 processes. Now about 256 shards | By reading; fixed |
| Descriptors | 7 for each peer in use, of at most 12 | Measured |

The daemon that all peers address peaked at 30.2 MiB with 15 MiB stored among 32 nodes, and at 45.9
with 12 among 1,000. That is about 19 KiB for each peer, requests in progress included, where the
budget had assumed 8. The fixed overhead had enough slack for the difference.

## The file cache in a failover

Every node walked its whole cache to drop the delegations of moved shards. A node of 384 GB caches
about 1.5 million files. With that many on one of 64 simulated nodes, a crash took 560 and 740 ms of
processor time up to the eviction, on a busy machine: more than the target for the whole stall.
With the files grouped by their shard's first primary it took 85 and 90 ms, the other 63 nodes'
work included. Files that were renamed to another node's shard are still all visited.
