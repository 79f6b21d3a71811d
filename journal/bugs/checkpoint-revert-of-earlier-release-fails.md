# `recover` offered a revert that fails for an archive of an earlier release

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** For a checkpoint that a7073a0 had left, `mayfly recover` and each restart named
  `mayfly recover --commit previous`, which fails. The manual no longer had the shell commands that revert such a commit.
- **Cause:** The message depended on the directory `previous`, but the command needs its manifest, which that release
  did not write.
- **Fix:** The message depends on the manifest, and the manual has the commands again.
- **Test:**
  `tests/cluster/checkpoint/test_checkpoint_contract.py::test_recover_offers_no_revert_without_the_previous_manifest`.
- **Cost:** None.
