# Emptying the archive directory stops all saving

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After `rm -rf ARCHIVE_DIR; mkdir ARCHIVE_DIR` during the job, no result is saved and no checkpoint is
  committed. The job only warns, and exits with 123.
- **Cause:** The drain created its precopy directory once.
- **Fix:** After a failed pass, and when it confirms a pass or ends a commit's passes, the leader checks that directory, and creates it again if its
  parent exists. Each pass carries the directory's start time, and a node that sees a new one forgets its precopies. The
  holders of the plan lock the new lock file. An `ARCHIVE_DIR` that existed and is not created again still gives those
  warnings, since it may return.
- **Test:** `tests/cluster/checkpoint/test_result_layouts.py::test_results_are_saved_again_after_their_archive_is_emptied`;
  seen to fail without the fix.
- **Cost:** One `stat` for each such check, and two every 2 s on each of five holders.
- **Failed attempts:** A check of its own before each pass of a commit queued behind a throttled copy, so removals waited longer, and
  `RestartPublishesTheFileTypeOfAnAdoptedCut` failed. The check now shares a call that the commit makes anyway.
