# A project that is copied or moved after an orderly ending resumes without its results

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The checkpoint is restored, but none of its results. The job exits with 0, and the report of a copy verifies
  against the old directory.
- **Cause:** The result list has absolute paths. Only the links to precopies were also relative.
- **Fix:** Each attempt records its archive directories relative to the control directory. If a stage-out of the next has
  that relative path and another absolute one, the lines of the files that are there move to it. A checkpoint of an earlier
  release has no such record until one attempt has run in place.
- **Test:** `tests/cluster/checkpoint/test_result_layouts.py::test_results_move_together_with_their_checkpoint`; seen to fail
  without the fix.
- **Cost:** One small file for each attempt; after a move, two `stat` calls for each result.
- **Failed attempts:** None.
