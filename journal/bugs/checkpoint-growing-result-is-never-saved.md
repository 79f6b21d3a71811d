# A result that changed during every copy was never saved

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A file that got a frame each second, and took 2 s to copy, had no precopy after 75 s, and no message
  said so.
- **Cause:** Each copy was discarded, because the file had changed.
- **Fix:** After one such copy, the file is cloned within the store, and the clone is copied.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `ResultThatIsAppendedToDuringEveryCopyIsSaved`; seen to fail
  without the fix.
- **Cost:** Space for the clone. A file that changes even during its clone, or has no space for one, is still not
  saved.
- **Failed attempts:** the first fix checked the space for each clone alone, and concurrent clones gave the program
  `ENOSPC`. Each node now has a share.
