# Assertions in release builds

## Problem

`replication`, `metadata` and `fs` had almost no assertions, so a bug there would store wrong records silently. But
an abort is only safe if it ends one node. A primary that aborts on a request gets that request retried on
its backup, which has the same records and aborts too. One bad file would then destroy both copies of 64 shards.

## Decision

| The condition depends on | Macro | On failure |
|---|---|---|
| One node's volatile state: stream positions, promised space, reference counts, latches | `MAYFLY_CHECK` | Abort |
| Replicated records, the view or a request | `MAYFLY_VERIFY` | The operation gets `EIO` before any change, and the daemon logs it |

A backup verifies no contents: a mutation that has a sequence number cannot fail.

The rules for inodes are in one function that the primary calls with each mutation and the stored records. Checks
at the 27 places that store an inode would not see the previous record, which the strongest rule needs: the
version must grow, so an inode that was loaded before a suspension cannot overwrite a later change. The cost is
decoding two inodes for each change of one; it was not timed. That the deferring writers are a subset of the
writers is not checked, because that is quadratic in the nodes.

The simulator aborts on both kinds. With a planted bug it ignores `MAYFLY_VERIFY`: at first the refusals hid
three bugs from their directed tests, which must detect them by their effects.

## A wrong guess

"Each change of an inode increases its version" failed in 20 of 63 seeds. The end of an import keeps the version on
purpose, and is now the one exception. After that, 12,000 seeds fired no assertion.
