# A nearly full store refused writes for which it had space a second later

State: fixed

- **Found by:** `test_write_beyond_its_count_is_repeated_or_reported`, which failed in a loaded CI run, and in 1 of 12 runs at a load of 44.
- **Symptom:** A store of two nodes with 256 MiB gave `ENOSPC` for 4 KiB, and accepted 880 KiB a second later, in 3 of 6 runs.
- **Cause:** Two.
  1. A backup recalled its unspent grants at most once a second, and a refusal in between was final. Each refusal also granted another eighth of the free space.
  2. The block cache lends its memory to a nearly full store, but looks only every 50 to 500 ms. A store that filled faster refused first.
- **Fix:** A refusal is final only if a recall has covered every grant, and the cache has nothing left to lend. A request that would fit
  without the grants starts a recall at once, and a refusal grants nothing.
- **Test:** `FullStoreTest.RefusalLeavesNoSpaceInUnspentGrants` and `CacheLendingTest.WriteIsNotRefusedBeforeTheCacheHasLentItsMemory`, each with a planted bug.
- **Cost:** The first `ENOSPC` can come up to 0.5 s later.
- **Failed attempts:** The first cause was taken for the only one; the test still failed once in 12 runs, and a log of each refusal showed the limit rising by
  the cache's size. Resident memory beyond the budget was suspected, and never appeared in that log. Treating every promise as pending space, also that of
  mutations in flight, kept `SpaceLedgerTest` from ever getting a refusal.
