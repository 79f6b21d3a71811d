# A race took a marker for a log

State: fixed

- **Found by:** CI.
- **Symptom:** Seen in 4% of runs: a scan found the marker between the shell's close of a duplicate and its write.
- **Cause:** The write then looked like an append.
- **Fix:** Growth from 0 bytes had already been exempted. A declared marker is now complete only after its write or
  release.
- **Test:** `tests/unit/staging/checkpoint_policy_test.cc`, `MarkerThatIsSeenBeforeItsWriteIsNoLog`, and
  `tests/unit/staging/declared_marker_test.cc`, `UnwrittenMarkerIsCompleteOnlyOnceItIsReleased`; not run without the fix.
- **Cost:** A shell's marker takes two rounds.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
