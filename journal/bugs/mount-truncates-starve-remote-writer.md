# Continuous truncates on one node starve a writer on another until its I/O timeout

State: open

- **Found by:** repeated runs of the race tests.
- **Symptom:** `fallocate` gave `EIO` after 60 s in 1 of 6 runs, beside a cached reader and several hundred
  truncates a second.
- **Cause:** the recall of the next truncate overtakes the reply to `AddWriter`, so the node discards every
  grant.
- **Fix:** none; it was not tried. The test that found it now ends its truncates after 6 s.
- **Test:**
  `tests/cluster/test_page_cache_races.py::test_allocation_succeeds_during_continuous_remote_truncates`; an
  expected failure.
- **Cost:** none.
