# After one of three nodes died, new writes took the space that re-protection needed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 3 nodes at 85%, one crash, and writers that go on until `ENOSPC`: 90 to 105 of 192 shards kept
  one copy.
- **Cause:** Two storage members keep no reserve, and it ended at the eviction, before the backfill had used
  it.
- **Fix:** While one of two storage members has a syncing backup, its limit is that of three members plus what
  backfill has added since. Writes beyond it wait as long as shards regain their second copy.
- **Test:** `FullStoreTest.WritesLeaveTheLastTwoNodesSpaceForTheirBackfill` in `tests/unit/fs`. It failed without
  the fix.
- **Cost:** During that re-protection, writers have only the free space that they had before the crash.
- **Failed attempts:** Keeping the plain limit of three members had been rejected before, since the backfill
  alone would then stop all writers.
