# A restart sets committed results aside if their directory was removed and created again

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** They are in `.mayfly-partial`, and the report verifies without them. A committed file whose name a
  directory had taken was deleted.
- **Cause:** The recovery let the later directory replace the earlier as a whole, even if the last commit needed that
  one.
- **Fix:** It does so only if the later one precedes the commit, and otherwise merges them. A file whose name a
  directory has is kept as unpublished, and named.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `RenamedDirectoryKeepsItsCommittedFilesUntilTheNextCommit` and
  `CommittedResultThatADirectoryHasReplacedIsKept`;
  `tests/cluster/checkpoint/test_checkpoint_limits.py::test_restart_publishes_a_committed_result_that_has_left_its_path`.
- **Cost:** The merged directory has files of both, as one that already exists in the archive does.
