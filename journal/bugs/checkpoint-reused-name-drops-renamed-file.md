# Without a marker, a commit lacks a renamed open file whose old name is reused

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** A committed file was renamed and partly overwritten, and a new file got its old name. Until the renamed
  file is synced, commits have no version of it.
- **Cause:** `CheckpointScan::make_snapshot` can keep a committed version only under its old path.
- **Fix:** If that path is taken, the commit gives the archive's copy the new name, through a hard link. In an
  archive without those, the leader copies the file within the archive.
- **Test:** `OverwrittenFileWhoseOldNameIsReusedKeepsItsCommittedVersion` in `tests/unit/staging/checkpoint_order_test.cc`.
- **Cost:** That copy.
- **Failed attempts:** The first fix had no copy, so such an archive got no commit until the file was synced. An
  independent tester (a model) found that.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
