# Placement

## Problem

Every node computes the shard table from the membership history, so the computation must be
deterministic and cheap at 1,000 nodes and 64,000 shards. The store is full when its fullest node is,
and the time to re-protect depends on how many peers share a dead node's shards.

## The first table: random against balanced

64 shards a node. The random figures are means of 20 tables with two distinct, uniformly drawn holders
for each shard. Rendezvous hashing would give the same distribution; it was not built.

| Nodes | Most copies / mean, random | Most primaries / mean, random | Both, balanced | Peers of a node, random | Peers, balanced |
|---|---|---|---|---|---|
| 8 | 1.12 | 1.18 | 1.00 | 7 | 7 |
| 256 | 1.26 | 1.39 | 1.00 | 98 | 128 |
| 1,000 | 1.30 | 1.42 | 1.00 | 120 | 128 |

At 256 nodes a random table reaches ENOSPC at about 79% of the capacity. The balanced table is
one permutation of the nodes for each round of shards, in closed form (`InitialPairing`).

The first idea was a plain shift of the ring by at least the size of the largest host. On paper it
fails for two equal hosts: only one shift qualifies, so every node has one peer. A rotation within
the destination host fixes that. If one host has more than half of the nodes, equal counts and
different hosts conflict. The table keeps equal counts, since otherwise the small host would limit the
capacity, and has the fewest same-host pairs that this allows.

Costs at 1,000 nodes, one run each for 1, 2 and 1,000 hosts, on a busy machine:

| Operation | Cost |
|---|---|
| Build the first view | 0.7 to 3.1 ms, 1.57 MB |
| Evict one node | 0.5 to 1.3 ms |
| Evict 500 nodes in one change | 26 to 35 ms |
| `get_chunk_shard` for a chunk other than 0 | 82 ns |

Fallback lists and change epochs exist only for unprotected shards, which keeps a shard at 24 bytes.

## New copies after an eviction

"Least loaded member" alone would send the whole backfill to a node that has rejoined empty. An equal
share for every member would never fill that node. Both were only reasoned about. The selector takes
the least loaded member, up to twice the even share of one change. The tests show that a death among
256 nodes sends its 128 copies to 128 survivors, and that copy counts stay within 2% of the mean from
32 nodes down to 2. Rebalancing came later (rebalancing.md). Primary counts are not evened out after a failure.

## Order within a change

`synced` reports apply first: the backfill was complete before the eviction in the same change, so the
backup can be promoted instead of making the shard wait. `merged` reports apply last, so that an
eviction or a restart in the same change invalidates them. When both holders of a protected shard are
evicted together, the backup alone is the fallback list, and the ordinary merge rule restores the
shard from it. A property test tracks which mutations each copy would hold; 20,000 random histories
passed.

## The chunk walk

Chunk `i` is in shard `inode_shard + i * stride`, with a stride that is hashed from the file id and
coprime to the shard count. With a stride of 1, files that meet on one node would meet again on
the next. A coprime stride also puts any `N` consecutive chunks on `N` different primaries of the first
view.
