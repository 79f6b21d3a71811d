# No resumed attempt commits if each keeps its own log open

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With `events.PID` open in each attempt, the job restarts from its first generation for ever.
- **Cause:** The earlier attempt's log counted as a closed sibling, which made the open log a part.
- **Fix:** Committed logs are no siblings.
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `CommittedLogDoesNotMakeItsSiblingAPart`.
- **Cost:** None.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
