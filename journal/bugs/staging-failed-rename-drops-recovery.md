# A directory rename that took effect but returned an error made recovery drop all results

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After a retransmitted NFS rename, 0 of 5 results were published, the journals were deleted, and the
  exit code was 0, in every run.
- **Cause:** Recovery looked for the precopies under the old path, and took their absence for deletion.
- **Fix:** A failed rename whose source is gone and whose target exists counts as done. Any other failed directory
  rename fails the recovery, which keeps the journals, because it may take effect later.
- **Test:** `RepeatedRecoveryTest.DirectoryRenameThatFailsAndTakesEffectLosesNoFile`; it fails without the fix.
- **Cost:** none.
