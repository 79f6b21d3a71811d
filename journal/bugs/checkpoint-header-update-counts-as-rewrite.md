# A header update of a result that was never synced counts as its rewrite

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A result is open and unsynced at the commit. The resumed job writes its header and then the next record.
  The archive gets zeros between them, with exit code 0; the restart only warns that the result was not saved.
- **Cause:** `write_and_record` takes any write at offset 0 for a repetition of the task, so that programs without
  `O_TRUNC` can repeat one.
- **Fix:** None was tried. Requiring writes without a gap from offset 0 would catch the zeros, but would refuse programs
  that rewrite out of order. Requiring no gap at the close would refuse ranks that share a file. A fix needs the unsynced bytes in the commit.
- **Test:**
  `tests/cluster/checkpoint/test_unclosed_results.py::test_continuation_of_a_result_that_was_never_synced_is_partial`,
  whose `overwrite_start` cases are expected to fail.
