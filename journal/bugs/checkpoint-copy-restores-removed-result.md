# A copy of a project with new mtimes restores removed results

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** After `cp -r` of the checkpoint and the results, the resumed job gets a result that it had removed before
  a commit, with exit code 0. This remains if the original is unreachable or has changed.
- **Cause:** A removal record identifies a version by its size and mtime, and a moved result is accepted by its path
  alone.
- **Fix:** Partial. `copy_removal_records` adds a record for the copy if the original is still at its path, has a
  committed record, and has the checksum of the result's line. It costs a few lookups per result and a read of each
  removed one, once after a move. Refusing every result with a record of another mtime was rejected: a job that has
  recreated a result with the same size could not move. A checksum in the record would remove the cause.
- **Test:**
  `tests/cluster/checkpoint/test_result_layouts.py::test_removed_result_does_not_return_in_a_copy_with_new_mtimes`; its
  case without the original is expected to fail.
