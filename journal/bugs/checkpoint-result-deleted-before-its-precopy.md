# A commit lacks a result that is deleted before its first precopy is complete

State: fixed

- **Found by:** a review of the design (a model).
- **Symptom:** The program deletes it after the marker, and the job ends before the next commit.
- **Cause:** A cut holds the files of the checkpoint directory open, but not the results.
- **Fix:** With a declared marker, a node asks the leader before it removes or renames a result that may precede a cut
  (`PreserveResults`), and the leader first saves the closed results. If that fails or takes `--io-timeout`, the cut is
  never committed. A cut that only amends a marker's keeps that marker's results; before, its commit dropped them.
  Without a marker there is no cut; see [checkpoint-inferred-generations.md](checkpoint-inferred-generations.md).
- **Test:** `tests/unit/staging/committed_results_test.cc`, `RemovalOfAResultAfterTheMarkerWaitsForItsPrecopy` and
  `GenerationIsSkippedIfThePrecopyOfARemovedResultTimesOut`;
  `tests/cluster/checkpoint/test_checkpoint_limits.py::test_commit_has_a_result_that_is_deleted_after_the_marker`.
- **Cost:** Such a removal waits for the archive. Files elsewhere, and those that the node has written since, do not.
