# Pruning the fallback copy of a full node

Seed 67758 ended with all seven shards syncing from node 1 to node 2, a minute after the last fault.

## Cause

Node 0 was retired. Node 2 was evicted while nearly full, rejoined, and became the only eligible backup.
It kept its fallback copies, 288,372 bytes, although the primary's copies had shrunk to 26,972. With the
new streams it used 314,492 of 315,392 bytes, above the backfill limit of 99.5%, and refused even pages of
52 bytes. A fallback copy was freed only when its shard was protected, so no deletion could end the deadlock.
The backfill pacer and the connection reset, two early suspects, had no part in it.

## Options

| Option | Verdict |
|---|---|
| Drop the fallback copy when the backup is full | Not tried: a crash of the primary would then lose the shard |
| Let backfill use the last 0.5% | Not tried: it helps only if some shard fits there |
| Erase the file data that a later complete overlay supersedes | Chosen. A merge erases the same ranges, so no crash loses more than before |

`FallbackPruner` runs each second on a node with less than 2 MiB for backfill, for the syncing shards whose
first fallback copy and backup it both holds. It reads each former backup's overlay once, one page at a time.
The seed is now protected 1.2 s after the rejoin. With `--plant fallback_keeps_superseded_data` it fails as before.

## Remaining limits

- Metadata records are not pruned.
- If the fallback copies fill the node with live data, the shards keep one copy until files are deleted.
- Data that was deleted while an absent node was the backup is pruned only after that node returns.
