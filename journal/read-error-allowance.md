# Which failed reads the simulator accepts

## Problem

Once a damaged disk had held the only copy of any shard, the checker accepted `EIO` for every later read of
any file. A bug that made intact data unreadable could not fail such a seed.

## Options

| Option | Verdict |
|---|---|
| Accept only the shards that were at risk | With 2 to 10 shards that is most files, and the checker would have to repeat the placement of local ranges. Not built |
| Ask the store which blocks it has lost | The code under test would excuse itself. Not built |
| Identify the damaged blocks by their contents | Chosen |

The simulated disk reports the correct contents of each page that it fails to return. The workload's data is
random, so eight bytes name their write. A read may now fail only if it covers a block of such a write, and the
disk failed during the read, or since it first held an only copy, or had a stored bit inverted.

## What stays inexact

- An extent below 15 bytes is searched for in the damaged sectors, where 1 or 2 bytes can match by chance: see
  [checker-allowances.md](checker-allowances.md#short-extents).
- Small blocks that share a page count as damaged together.
- The time from which a copy may be the only one is still one for the whole store, not one for each shard.

The expectation was that readahead or backfill would spread an error to neighbouring blocks. In the first 9,000
seeds, no read failed the stricter rule.
