# Half a file of a dead node got its final name and an `ok` line

State: fixed

- **Found by:** an earlier independent check (a model).
- **Symptom:** A node died within 200 ms of writing to a file's first chunk, or while it deferred the flushes of a
  shared file. If COMMAND succeeded, the file was published with only a warning, and a checkpoint could include it.
- **Cause:** A close waited for no message, so the primary could not tell an unsynced write from a closed one, and a
  timer announced the write later.
- **Fix:** A node announces a create, truncate or write before it starts, unless its last announcement still stands.
  Every close or `fsync` waits for its report. A create is announced by itself. A close syncs the file only if no
  other handle of the node has unsynced writes; before, one rank's close vouched for its neighbours.
- **Test:** `LostWriterTest.IsSetForUnsyncedWrites`, `IsSetIfTheNodeDiesDuringATruncatingOpen` and
  `CloseOfAnotherWriterOnTheNodeDoesNotSyncThem` in `tests/unit/metadata/sync_rules_test.cc`.
  `tests/cluster/staging/test_killed_writers.py::test_open_file_of_a_lost_node_is_partial` failed without the fix for
  `unsynced` and `overwrite`.
- **Cost:** One more replicated request for a small file's close, for the first write to an existing file, and for
  `O_TRUNC`. A write and `fsync` cost up to three, not one. The protocol changes. Times were not measured.
- **Failed attempts:** The simulator's checker did not know that a create whose reply was lost is unclosed too, and
  failed 6 of 3,000 seeds.
