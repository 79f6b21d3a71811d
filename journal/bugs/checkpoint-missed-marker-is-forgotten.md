# A failover could make the drain forget an inferred marker

State: fixed

- **Found by:** the seeded staging tests.
- **Symptom:** A program that removes its marker first lost its committed generation in 2 of 300 seeds.
- **Cause:** No scan ran while the marker existed, so the parts seemed to be replaced twice without it.
- **Fix:** Nodes announce removals, and that of the marker counts like a scan of it.
- **Test:** `tests/unit/staging/checkpoint_policy_test.cc`, `MarkerThatIsWrittenAndRemovedBetweenTwoScansStillCounts`;
  not run without the fix.
- **Cost:** One message for each removal.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
