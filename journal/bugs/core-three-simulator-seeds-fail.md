# Three of 100,000 simulator seeds failed

State: fixed

- **Found by:** `mayfly-simulator --seeds 100000` at commit `02f04589`.
- **Symptom, cause and test:**

  | Seed | Symptom | Cause | Directed test |
  |---|---|---|---|
  | 53134 | A read returns a zero for an acknowledged byte | [A returning peer completes a truncate](core-survivor-reads-zeros-after-truncate.md) | See there |
  | 55614 | `link` gives `ESTALE` for a file that the other of two members shows | Node 0's create gave `EIO` while the links were blocked. Its backup, node 1, had it, and told the workload the id. That is the open bug [of separated members](core-separated-members-disagree.md) | See there |
  | 77064 | A recovery does not end | A domain dies silently. Before its eviction, the only live holder of its shards reports a failed disk and is retired, and the new backups are in the dead domain | [See its file](core-retirement-precedes-eviction.md) |

- **Fix:** See those files. Seed 55614 remains with its open bug.
- **Cost:** None.
