# A report carries a finished job that left an empty directory in its checkpoint

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A job removed its checkpoint's files, but not a subdirectory, and succeeded. The report of the next job
  with that checkpoint listed its results, and would fail to verify if those changed.
- **Cause:** The next job restores the directory, so it counts as resumed (`prepare_checkpoint_restore`), and
  `remove_unneeded_result_lists` keeps the result list for it.
- **Fix:** The commit that removes the last file marks the manifest as `emptied`, and for reports its directories are
  then no progress. A checkpoint in which no commit ever had a file still counts as progress: it cannot be told from
  that of a program that records its steps with `mkdir`.
- **Test:** `test_finished_job_with_an_empty_subdirectory_is_not_carried` in `tests/cluster/checkpoint/test_resumed_reports.py`,
  seen to fail without the fix, and `test_job_that_records_its_progress_with_directories_is_carried`.
- **Cost:** One more field in the manifest.
- **Rejected:** Counting only files would silently drop the earlier results from the report of such a program.
