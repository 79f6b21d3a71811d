# Writes to a full retired primary whose backup is full too

Simulator seed 84016 gave `EIO` for a read after 120 s, although all faults had ended at 12 s.

A retired primary without space answered `kNotServing`, so that writes wait for its handover
([failed disks](failed-disks.md)). Here the syncing backup had no space for the backfill and no other node could
replace it, so the handover began only at 255 s, after the workload ended. Each write to the shard was repeated about
1,600 times, until the I/O timeout. Reads of the same file waited behind those writes and timed out too.

| Option | Result |
|---|---|
| Always answer `kSpacePending`, which becomes `ENOSPC` after 10 s | Not tried: a backfill of over 10 s would give `ENOSPC` while other nodes have space |
| Ask the backup for the space of one page, limited by `estimate_copy_space` | The seed passes, but each retry scans the shard |
| The same, limited by the node's used space | Chosen. Only a backup without that space makes the answer `kSpacePending` |

The read now succeeds at 32.6 s, and the run has no `EIO`. Seeds 83000 to 84999 pass. The planted bug
`write_awaits_blocked_handover` restores the old behaviour for the directed test in `retirement_rules_test.cc`.
