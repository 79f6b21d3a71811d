# A result that was replaced during its copy lost its earlier precopy

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A result that was replaced by rename faster than one copy takes had no version in the archive after a
  kill, and the restart exited with 0 (3 of 3 runs).
- **Cause:** The replaced inode counted as skipped. The pass then seemed complete, so the sweep removed the old
  precopy.
- **Fix:** A pass keeps each file open during its copy, and saves a replaced one. A file that is replaced before its
  copy fails its path, which keeps the old precopy and names the path at a commit.
- **Test:** `RepeatedRecoveryTest.ResultThatIsReplacedFasterThanItsCopyIsSaved`; it fails without the fix.
- **Cost:** a file that is deleted during its precopy keeps its space in the store until the copy ends.
