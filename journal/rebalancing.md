# Capacity and rebalancing

## Problem

32 nodes of 2 GiB held data in 76 to 79% of their memory at the first `ENOSPC`, against a target of
85%. A node holds about 470 files of 3.75 MB, so the fullest of 32 is about 9% above the mean. Also, a
node that rejoined got no copies, so each pause shrank the store. Moving copies solves both.

## How to move a copy

Only the last option was built.

| Option | Assessment |
|---|---|
| Treat the old backup as evicted, and reuse re-protection | Survives one crash through a merge, but the shard has one in-sync copy meanwhile |
| Copy, then freeze the shard for the switch | The freeze lasts a consensus round, and has no bound if the leader fails |
| The primary streams to two backups | Doubles the stream state on the path of every write |
| **The backup forwards to its successor** | The primary is unchanged. Writes to a moving shard take one more hop |

A backup holds receive credit while it forwards, so two nodes that forward to each other could
deadlock. The view therefore lets no node be a source and a target at once.

Only backups move. A rejoined node thus gets its capacity back, but no primaries.

## Each change's gain

`python3 -m benchmarks.capacity --measure capacity` on a **busy machine**. Each figure is one run, and
the rows are cumulative. Other work landed between them, including writer-local placement before the last.

| Change | Data at the first `ENOSPC` | Load average |
|---|---|---|
| None | 79.0% | 40 |
| Migrations from nodes that are two thirds full | 81.9% | 39 |
| A reserve of 5.1% instead of 6.4% | 82.2% | 145 |
| The store borrows the block cache (1.6%); overhead of 1/128 instead of 1/64 (0.8%) | 82.6% | 43 |
| A write waits for migrations, for 60 attempts | 85.4% | 113 |
| It waits for 10 s instead, and a full node keeps offering while its peers are busy | 86.2% | 124 |
| Migrations from a nearly full node do not yield; grants are recalled | 87.6%, 87.7%, 84.5% | 78, 195, 211 |

With 512 MiB of RAM and 1 GiB of SSD, the last row raised 79.9% to between 88.2 and 89.6%.

The tighter reserve has a cost: a copy that does not fit on its assigned node must look for another,
so a full store was re-protected in 1.2 to 16 s instead of 0.5 s.

## Wrong guesses

- **Migrations keep up with writers.** They yielded to applications, as backfill does. The third and
  fourth rows add 3.4 points of space and gained 0.7, since one node still filled first.
- **60 attempts take 4 s.** A view change ends a backoff early, and migrations cause many of them.
- **Unused grants only err on the safe side.** Two seeds failed. In one, 71 KB of a 348 KB store
  stayed promised and blocked a backfill. In the other, each retry after a lost reply extended a grant.
  A backup that lacks space now recalls its grants.
- **The reserve always leaves room for overwrites.** Once all nodes were really full, three overwrites
  in a fault test got `ENOSPC`. From reading, backfill can take a node's whole reserve. Overwrites may
  now exceed it, and wait for each other.
- **An overwrite adds no data.** It does in a syncing copy that lacks the old blocks, so it keeps the
  excess that the last fix allowed. On 8 simulated nodes of 3 MiB, 59 to 71 of 119 overwrites still got
  `ENOSPC` after a crash (four victims). They now wait while re-protection progresses: none failed, and
  the slowest took 1.5 s of simulated time.
- **The SSD tier stalls in a read-back at 32 nodes.** The timeout did not recur, but two readers that
  each read every file in turn managed 200 of 27,000 files a second, close to the checker's limit of
  150 s, while no call in the first 70% took over 0.6 s. The read-back is now divided among the nodes.

Smaller chunks and choosing a file's shard by free space were only reasoned about. Neither helps a
node that rejoins.

## Review

`tests/unit/replication/migration_faults_test.cc` injects nine faults into each of the three nodes at each of
a migration's steps, during overwrites. It found no loss. It injects one fault at a time and reorders no
frames, so it does not replace the simulator, which found a backup that acknowledged what only its
target had applied.

Reading the promotion code found an acknowledged write that no node held. A write was in flight when
its primary paused, the backup's disk could not read it, and the backup then crashed. The merge made the
range unreadable but kept the write's stored reply, so the retry succeeded. A test even expected that.
The retry now gets `EIO`. The stored reply of `CreateWholeFile` is not checked in this way.
