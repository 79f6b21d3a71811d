# A stage-out published a file without the part of a paused writer

State: fixed

- **Found by:** an independent tester (a model). Its script was lost, so the test is a reconstruction.
- **Symptom:** A file that a paused node had open for writing got an `ok` line, and the stage-out exited with 0.
- **Cause:** The eviction left no mark if a poll had found no unclosed writes, and otherwise one that `mayfly
  stage-out` accepted with a warning. After the node had resumed, nothing showed its handle until the next write.
- **Fix:** Only a reported close ends a registration without a mark, and no stage-out accepts that mark. A node that
  rejoins registers again for each file that it has open for writing.
- **Test:** `tests/cluster/staging/test_killed_writers.py::test_stage_out_fails_for_a_file_that_a_paused_node_has_open`,
  `InterruptionTest.PollDoesNotHideAnUnmodifiedHandle` and
  `InterruptionTest.ResumedNodeIsAWriterAgainUntilItCloses`.
- **Cost:** One message for each such file after a rejoin. During the pause, a later writer still replaces the mark
  by a warning, because a pause cannot be told from a silent death.
