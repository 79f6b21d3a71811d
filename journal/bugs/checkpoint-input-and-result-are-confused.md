# A resumed job cannot always tell a changed input from an earlier attempt's result

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A directory is staged in, and out to another place. If an attempt edits a file and restores its size and
  mtime, the next one silently publishes the input over it. Conversely (reasoned), if the user selects another input
  directory whose files are older than the first one's, they fail with exit code 123 until the archive's copies are
  removed.
- **Cause:** `must_keep_result` has only sizes and timestamps. Nothing records whether a published file was unchanged
  input.
- **Fix:** `must_keep_result` compares checksums whenever the sizes are equal, piece by piece and at any size. The
  control directory names the input directories of earlier attempts, whose copies are no results. If such a directory
  is gone, or is not among the last eight, a copy cannot be told from a result, and the file fails with 123 as a
  result would. After a `chmod` of the input, the result is kept elsewhere with a warning, as after any change by the
  user.
- **Test:** `test_result_with_the_size_and_mtime_of_its_input_is_kept` and the three tests after it in
  `tests/cluster/checkpoint/test_resumed_results.py`; seen to fail without the fix.
- **Cost:** A resumed job reads the archive's earlier copy of each such input once more, and again in the final
  stage-out if the node's cache of checksums has overflowed. Not measured.
- **Rejected:** A mark of the origin in the inode, the journal and the result list: earlier archives lack it. Failing
  whenever the store's file has the input's size and mtime: a job that repeats its edit would never succeed.
