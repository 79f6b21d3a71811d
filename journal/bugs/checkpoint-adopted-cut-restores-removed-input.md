# After the leader's death, a restart brought back all removed input

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The drain's leader died between a marker and its commit. The restart had the inputs that the job had
  removed before the marker (2 of 2 runs).
- **Cause:** The replica of a cut lacked the [omitted files](staging-dead-writer-drops-staged-in-file.md), so its commit
  recorded no `input_digest`.
- **Fix:** The replica has them.
- **Test:** `CutOfADeadLeaderAccountsForTheInput` in `tests/unit/staging/declared_marker_test.cc`.
- **Cost:** The paths of open files are sent twice.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
