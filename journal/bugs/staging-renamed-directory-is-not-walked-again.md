# A directory that was renamed during a stage-out ended it without the second walk

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 0 of 100 files were copied or named under their new names (2 of 2 runs).
- **Cause:** A vanished directory counted as one that cannot be listed, which skips the second listing.
- **Fix:** It counts as a change of the tree.
- **Test:** `StageOutTest.DirectoryThatIsRenamedAfterItsParentWasListedIsCopied`; it fails without the fix.
- **Cost:** none.
