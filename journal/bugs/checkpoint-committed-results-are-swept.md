# Results of the last commit were removed when the program deleted them later

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The program merged four slabs, wrote a second checkpoint and deleted the slabs. After a kill during
  the second copy, it resumed from the first checkpoint without any slab (3 of 3 runs).
- **Cause:** The sweep removed the precopy of a deleted file at the next pass, and a rename took its name, whatever
  the last commit relied on.
- **Fix:** Each pass carries the number of the first pass that saved the last commit. A precopy that such a pass has
  found keeps its name and its directory until the next commit.
- **Test:** `tests/staging/committed_results_test.cc`, `DeletedAndRenamedResultsStayUntilTheNextCommit`; seen to
  fail without the fix.
- **Cost:** Archive space until the next commit. A committed result that is renamed is copied again. Not measured.
