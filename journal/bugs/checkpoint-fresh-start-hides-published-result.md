# After a fresh start, a result that a command had published was not restored

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** An attempt fails before its first commit. The next creates a result with the same size and mtime,
  publishes it with `mayfly stage-out`, commits and is killed. The third lacks that result.
- **Cause:** The fresh start records the removal of the abandoned version. The command's publication did not erase that
  record.
- **Fix:** If earlier attempts may have left records, a commit erases that of each published file that the store has. It
  costs two unlinks per published file, once.
- **Test:**
  `tests/cluster/checkpoint/test_result_layouts.py::test_abandoned_version_is_restored_after_a_command_has_published_it`.
