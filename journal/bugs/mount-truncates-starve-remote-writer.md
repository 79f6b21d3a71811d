# Continuous truncates on one node starved a writer on another until its I/O timeout

State: fixed

- **Found by:** repeated runs of the race tests.
- **Symptom:** `fallocate` gave `EIO` after 60 s in 1 of 6 runs, beside a cached reader and several hundred
  truncates a second.
- **Cause:** A node discarded the reply to `AddWriter` after any recall that had arrived meanwhile: that of the
  truncate behind which the request had waited, or that of the next one, which overtook the reply.
- **Fix:** A recall names the last request that the primary has granted, and leaves a later `AddWriter` valid. After
  a discarded reply, recalls wait for the next one, for up to 512 ms.
- **Test:** `AllocationRulesTest.ContinuousRemoteTruncatesDoNotStarveAWriter` in `tests/unit/fs`, which fails without
  either rule, and `test_allocation_succeeds_during_continuous_remote_truncates`.
- **Cost:** A new field in `Recall`. A truncate can wait for such a writer.
- **Failed attempts:** The wait alone: the cluster test still failed in 3 of 3 runs.
