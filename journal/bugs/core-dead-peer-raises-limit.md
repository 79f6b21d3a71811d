# With unequal disks, a dead node's capacity still raised the admission limit

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Of nodes with 200, 600, 600 and 600 MiB, a large one died in the empty store, which then admitted 369
  MiB instead of 238. After a second death at 85% of that, 47 of 256 shards kept one copy.
- **Cause:** The mean capacity of the peers included evicted ones for good.
- **Fix:** An evicted or retired peer counts only until no shard is syncing or waiting. The same case admits 241
  MiB, and is re-protected.
- **Test:** `ReprotectionSpaceTest.CapacityOfADeadNodeAdmitsNoData` in `tests/unit/fs`.
- **Cost:** Unequal survivors admit less.
