# A new hard link could take the precopy of another name of its file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With 100 renamed links among 1,200 results, a result that never changed was missing after 6 to 28
  commits.
- **Cause:** A name without a precopy took that of any name of the inode that the pass had not reached.
- **Fix:** Only a file with one name reuses a precopy.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `NewHardLinkDoesNotTakeThePrecopyOfAnotherName`; seen to fail
  without the fix.
- **Cost:** A renamed hard link is copied again. Not measured.
- **Failed attempts:** With 200 files the test passed without the fix: both names were in one page of the listing.
