# A marker was committed without the records of a dead or shared descriptor

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A program terminated an idle worker that had flushed its records, and wrote its marker. The commit lacked
  the records. So it did a parent's synced records, if a child that had inherited the descriptor was killed (every run).
  No release had this bug.
  The same happened to a range that a rank on another node had rewritten and closed.
- **Cause:** An attempt to fix [torn appends](checkpoint-torn-append-is-committed.md) ended such files at their last
  close.
- **Fix:** A cut shortens no single file.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_limits.py::test_marker_has_all_that_a_dead_writer_has_added_before_it`.
- **Cost:** None.
