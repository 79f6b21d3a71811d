# A half-overwritten open file replaces its committed version if it has also grown

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Without a declared marker, the file is committed with parts of two versions and with holes. Version 0.1.0
  kept the old one.
- **Cause:** A larger size was taken for proof of appends.
- **Fix:** Each node tells the round which files have unsynced writes that did not begin at their end. Those keep their
  committed version.
- **Test:** `tests/unit/staging/checkpoint_test.cc`, `OverwrittenOpenFileThatHasGrownIsNoLog`.
- **Cost:** None.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
