# Results of the last commit were removed when the program deleted them later

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The program merged four slabs, wrote a second checkpoint and deleted the slabs. After a kill during
  the second copy, it resumed from the first checkpoint without any slab (3 of 3 runs).
- **Cause:** The sweep removed the precopy of a deleted file at the next pass, and a rename took its name, whatever
  the last commit relied on.
- **Fix:** Each pass carries the number of the first pass that saved the last commit. A precopy that such a pass has
  found keeps its name and its directory until the next commit.
- **Failed attempts:** the first fix kept that knowledge in memory only. A second tester found five gaps, 2 of them
  new: the final stage-out of a failed job removed such precopies; a renamed directory took their names; a replaced
  directory was merged with its successor; files deleted before the last commit were published; and nothing protected
  results while the checkpoint was being copied. Now a journal and the manifest tell the recovery which are needed, a
  renamed directory is copied again, a replaced one is set aside, and results are saved beside the copy. The same
  test file has a case for each.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `DeletedAndRenamedResultsStayUntilTheNextCommit`; seen to
  fail without the fix.
- **Cost:** Archive space until the next commit. A committed result or any directory that is renamed is copied again. Not measured.
