# One rank's close hid that another rank of a dead node had the file open

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A shared output lacked the slab that the second rank had in a mapping or a stdio buffer. It was
  published without a warning, with exit code 0.
- **Cause:** `CloseTracker` counted only the handles that had modified the file.
- **Fix:** It counts every writable handle. An open that follows a confirmed close is reported before it returns,
  and a file that a dead node may have had open is partial even if COMMAND succeeds.
- **Test:** `tests/cluster/staging/test_killed_writers.py::test_close_does_not_hide_a_reference_on_the_lost_node` and
  `InterruptionTest.UnmodifiedHandleCountsAsOpenUntilItsClose`.
- **Cost:** The close of an unmodified writable descriptor waits for one message. A result that a dead node had only
  opened for writing is partial.
  A restart does not publish it either, unless it was precopied before that open.
