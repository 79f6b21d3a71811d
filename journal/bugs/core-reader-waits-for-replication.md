# Read-only opens depended on the replication between the last two members

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After the silent death of one of two members, 60 of 60 opens waited for the lease to end, against 23
  to 37 without [the list of users](mount-pause-loses-unlinked-file.md). With leases intact and replication blocked,
  all 60 gave `EIO`, against none. (Simulated. On real daemons the wait was at most 2.5 s, and no open failed.)
- **Cause:** An open waited for the commit of `AddUser`, and the shard's lookups waited behind that mutation.
- **Fix:** A store of two nodes, which evicts no running daemon, lists no readers. Lookups do not wait for changes
  of the lists. The last two members of a larger store still list them, because a third node can join and evict one:
  there an open waits for the lease of a dead peer.
- **Test:** `SoleSurvivorTest.ReaderInAStoreOfTwoNodesNeedsNoReplication`,
  `LookupDoesNotWaitForTheRegistrationOfAReader` and `LastOfThreeNodesReadsEveryFileWhileItsPeerDiesSilently` in
  `tests/unit/fs`.
- **Cost:** None.
