# A marker that was written twice no longer waited for an open part

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The generation was committed without it (2 of 2 runs).
- **Cause:** The second marker made the part count as a log.
- **Fix:** Not if it has a closed sibling, with or without a declared marker.
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `RewrittenMarkerStillWaitsForAnOpenSibling`; the tester's own
  case failed before the fix and passes after it.
- **Cost:** A log with a closed sibling delays commits for 30 s.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
