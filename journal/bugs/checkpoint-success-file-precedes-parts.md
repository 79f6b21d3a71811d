# A restart can publish a `_SUCCESS` file before the parts that preceded it

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** They were added, after the last commit, to a directory that a pass had already completed.
- **Cause:** Precopies are made in no order, and only new directories are published as a whole.
- **Fix:** A pass is journaled as complete only once the next one has completed, because a listing can find a late file
  and miss an earlier one. A restart keeps the new paths of later passes in `.mayfly-partial`, and names them.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `RestartDoesNotPublishASuccessFileBeforeItsPart`;
  `tests/cluster/checkpoint/test_checkpoint_limits.py::test_restart_does_not_publish_a_success_file_before_its_part`.
- **Cost:** A restart does not publish the uncommitted results of the last two passes.
- **Failed attempts:** A third pass in each commit confirmed the second. With a slow archive, it delayed the commits so
  much that 2 of 100 seeds of `SeededCheckpointTest` failed. A commit now relies on its first pass without open files.
