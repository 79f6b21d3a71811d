# Two alternating markers beside an open log were never committed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** No commit in 75 s (2 of 2 runs).
- **Cause:** Each change of the marker's name restarted the wait for the log.
- **Fix:** Any repeated marker shows the file to be a log. The call that completes a marker waits for a cut; see
  [checkpoint-cuts.md](../checkpoint-cuts.md).
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `AlternatingMarkersShowThatAFileIsALog`; the tester's own case
  failed before the fix and passes after it.
- **Cost:** Each marker waits for a round.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
