# An `fsync` through a second descriptor did not count as a sync

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Markers were committed beside the old journal: marker 5 with 0 records.
- **Cause:** Only the handle that had written could sync.
- **Fix:** An `fsync` covers all handles of the file on its node. As on NFS, it does not cover other nodes.
- **Test:** `UnsyncedWritesTest.SyncThroughAReadOnlyHandleCoversThem` in `tests/unit/metadata/sync_rules_test.cc`;
  `tests/cluster/staging/test_killed_writers.py::test_open_journal_is_committed_after_each_sync`. The second case failed
  without the fix.
- **Cost:** One request for such an `fsync`.
