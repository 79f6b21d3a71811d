# `ftruncate` counted as synced, so an empty file replaced the archive's checkpoint

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `open("r+")`, `truncate(0)` and a kill left 0 bytes in the archive, and an `ok` result, in every run.
- **Cause:** A SETATTR reached the store without its handle.
- **Fix:** It is a modification through that handle, is [announced first](client-half-file-of-dead-node.md), and
  makes its process a writer.
- **Test:** `UnsyncedWritesTest.TruncateThroughAHandleIsUnsynced` in `tests/unit/metadata/sync_rules_test.cc`; the case
  `resized` of `tests/cluster/staging/test_killed_writers.py::test_only_files_of_killed_writers_are_partial`, which failed
  without the fix.
- **Cost:** Up to two more requests for each `ftruncate` and close.
