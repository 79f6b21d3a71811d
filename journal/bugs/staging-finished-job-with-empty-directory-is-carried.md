# A report carries a finished job that left an empty directory in its checkpoint

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A job removed its checkpoint's files, but not a subdirectory, and succeeded. The report of the next job
  with that checkpoint listed its results, and would fail to verify if those changed.
- **Cause:** The next job restores the directory, so it counts as resumed (`prepare_checkpoint_restore`), and
  `remove_unneeded_result_lists` keeps the result list for it.
- **Fix:** None. Counting only files (not tried) would silently drop the earlier results from the report of a program
  that records its progress with `mkdir`.
- **Test:** `tests/cluster/test_resumed_reports.py::test_finished_job_with_an_empty_subdirectory_is_not_carried`, an
  expected failure.
- **Cost:** None.
