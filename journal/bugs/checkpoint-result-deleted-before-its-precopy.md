# A commit lacks a result that is deleted before its first precopy is complete

State: open

- **Found by:** a review of the design (a model).
- **Symptom:** The program deletes it after the marker, and the job ends before the next commit.
- **Cause:** A cut holds the files of the checkpoint directory open, but not the results.
- **Fix:** None. Each node would have to hold a result open before it unlinks it.
- **Test:** `tests/cluster/test_checkpoint_limits.py::test_commit_has_a_result_that_is_deleted_after_the_marker`,
  expected to fail.
- **Cost:** None.
