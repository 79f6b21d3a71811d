# A resumed job cannot always tell a changed input from an earlier attempt's result

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A directory is staged in, and out to another place. If an attempt edits a file and restores its size and
  mtime, the next one silently publishes the input over it. Conversely (reasoned), if the user selects another input
  directory whose files are older than the first one's, they fail with exit code 123 until the archive's copies are
  removed.
- **Cause:** `must_keep_result` has only sizes and timestamps. Nothing records whether a published file was unchanged
  input.
- **Fix:** None. This is the remainder of [a fix](checkpoint-staged-input-reverts-result.md). Comparing contents would
  read all such input twice more; recording the origin needs a mark in the inode, the journal and the result list.
  Neither was built.
- **Test:** `test_result_with_the_size_and_mtime_of_its_input_is_kept` in `tests/cluster/test_resumed_results.py`, an
  expected failure.
- **Cost:** None.
- **Also:** after a `chmod` of the input, it takes the name, and the result is kept elsewhere with a warning (seen once). An
  equal copy of over 256 MiB with a later mtime gives exit code 123 (reasoned).
