# Continuing without bad nodes

## Problem

Among 256 to 1,000 nodes, one often has a bad disk, no `/dev/fuse`, or never starts its task. Bring-up
then failed the whole job. Rejected options below were only reasoned about.

## Ranks that never register

| Option | Verdict |
|---|---|
| Renumber the ranks that came | Status and errors would name other ranks than the launcher does, and a repaired node could not join |
| Start the full store and let membership evict the absent | Two absent neighbours hold both copies of a shard, which then waits for ever. Three absent voters leave no quorum |
| **The first view has only the ranks that came** | Chosen. A reserved host index marks the others, so the roster, the node table and a restart needed no new path |

## Ranks that fail after the roster

The mount depends on the roster, so a mount failure comes too late for the first view. Eviction has the
faults above. The store is still empty, so the other ranks end their data processes and register again.
With 4 local ranks, two of which cannot mount, the whole test takes 0.4 s.

That has a danger of its own. A rank that was excluded while paused resumes with the abandoned first
view, the same secret and, with `--ports`, valid addresses. It could join, and compute another shard
table than its peers. The data processes' secret is therefore derived from the first view. No test
reproduces that interleaving.

## How long to wait

Going on as soon as the minimum has registered would exclude healthy nodes in every job. Waiting until
the deadline leaves no time to start. Each phase waits for half of the remaining time. Ranks whose ready
check is blocked by a hung rank count as late too, so a hang in that phase can exclude healthy ranks.

Rank 0 cannot be excluded. The launch monitor could choose another rank for the rendezvous, but `mayfly
daemon` has no monitor. That leaves 1 in N of the bad nodes fatal.

## What the tests found

- The second registration opened a new connection, and rank 0 took the end of the old one for a crash.
- An excluded rank's empty mount path counted as a prefix of every stage-out destination.
- A node could report ready without a lease, if its own write used none of its shards. `status` then said
  `degraded` just after `up`, in 13 and 15 of 60 runs on a busy machine. A node now waits for its lease.
